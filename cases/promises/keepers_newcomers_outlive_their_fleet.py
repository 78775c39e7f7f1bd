#!/usr/bin/env python3
"""SKEIN [LAST_RELEASE] [unlisted]. A channel of 140 phones has five keepers, and an introducer unless it is `unlisted`. While two phones write at 10% loss,
24 newcomers join through the keepers, of which one is frozen and another loses its folder. Then the first 140 fall asleep and the whole fleet dies.
A third of the newcomers are killed and start again.
Right (docs/mirrors.md, docs/keepers.md): a newcomer's first Sync brings all that was kept. Without keepers, the newcomers, which have never had a link,
get and confirm each other's messages. The sleepers get those when they wake. Once the fleet is back all is kept, and every log is whole and in order."""
import sys
sys.dont_write_bytecode = True
from mirrored import *


def case(net: Net) -> tuple[bool, str]:
    fleet, first, record, figures = WideFleet(net, 50, 5), Node(net).start(), Record(net), []
    def note(line: str) -> None:
        figures.append(line), print(line, flush=True)
    fleet.attach(first.create(introducers=[] if "unlisted" in sys.argv else introducer(fleet.keepers[0])))
    newcomers = [Node(net) for _ in range(24)]
    founders = [first, *gather(first, fleet, 139)]
    fix_neighbours([*fleet.keepers, *founders, *newcomers])
    assert until(lambda: len(followers(founders)) >= 40, 150, 2), f"only {len(followers(founders))} phones follow"
    net.loss(10), record.write(first, 2), record.write(followers(founders)[-1], 2)

    def faults() -> None:
        frozen, wiped = fleet.seats[1:]
        sleep(3), frozen.proc.send_signal(signal.SIGSTOP), sleep(5), frozen.proc.send_signal(signal.SIGCONT), sleep(3)
        wiped.kill(), shutil.rmtree(wiped.dir), fleet.restart(wiped)
    def enter(phone: Node) -> None:
        phone.start().join(invite)
        record.expect(record.sync(phone, 60), f"the first Sync of newcomer {phone.n} failed: {phone.brief()}")
        record.send(phone)
    invite, threads = first.invite(), [net.spawn(faults)]
    from_newcomers = {p: bytes_between(newcomers, p) for p in founders + newcomers}
    for phone in newcomers:
        threads.append(net.spawn(enter, phone)), sleep(0.8)
    [thread.join() for thread in threads], record.stop(), sleep(5)
    spoke = {p for read in from_newcomers.values() for p, count in read().items() if count}
    loners = [p for p in newcomers if p not in spoke]
    note(f"{len(loners)} newcomers have sent no packet to a phone")
    assert len(loners) >= 6, "too few have joined through the keepers alone"

    def flows(when: str, authors: list[Node], readers: list[Node]) -> None:
        began, ids = now(), [record.send(author) for author in authors]
        def behind() -> list[Node]:
            return [p for p in readers if not record.texts.keys() <= set(p.ids())]
        if not until(lambda: not behind(), 90, 1):
            record.wrong.append(f"{when}, {len(behind())} of {len(readers)} phones lack messages after 90 s: {behind()[0].brief()}")
        confirmed = until(lambda: all(a.state(id) == "confirmed" for a, id in zip(authors, ids)), 20, 1)
        record.expect(confirmed, f"{when}, a message is not confirmed")
        note(f"{when} {now() - began:.1f} s")
    sleepers = founders + [p for p in newcomers if p in spoke]
    for phone in sleepers:
        phone.ok("POST", "/v1/node/sleep")
    sleep(5)
    for node in fleet.keepers + loners[::3]:
        node.kill()
    for phone in loners[::3]:
        phone.start()
    flows("among the newcomers alone", loners, loners)
    for phone in sleepers:
        phone.ok("POST", "/v1/node/wake")
    flows("with the sleepers", founders[-3:], founders + newcomers)
    for keeper in fleet.keepers:
        fleet.start(keeper)
    record.wrong += crashes(net)
    return record.verdict(founders + newcomers, ", ".join(figures))


launch(case, 700)
