#!/usr/bin/env python3
"""A channel of 150 phones has an introducer and seven keepers, and most phones follow those with no links. Three followers write, at 10% loss. A mirror is killed, then a seat,
and then the whole fleet, which later returns.
Right (docs/mirrors.md, docs/keepers.md): ephemeral messages pass between followers and the mesh, at most once. With no loss, every follower gets them. The mesh passes each to four random neighbours, so 95% of all phones must do. Without keepers, followers' messages reach
all phones and are confirmed. In the end they are kept too, every log is whole and in order, and phones follow again within five minutes, which is their longest pause between two requests for room."""
import sys
sys.dont_write_bytecode = True
from mirrored import *


def case(net: Net) -> tuple[bool, str]:
    fleet, first, record, figures = WideFleet(net, 50), Node(net).start(), Record(net), []
    fleet.attach(first.create(introducers=introducer(fleet.keepers[0])))
    phones = [first, *gather(first, fleet, 149)]
    def note(line: str) -> None:
        figures.append(line), print(line, flush=True)
    def most_follow() -> bool:
        return len(followers(phones)) >= 70
    assert until(most_follow, 90, 2), f"only {len(followers(phones))} phones follow"
    heard = {p: overhear(p) for p in phones}
    authors = followers(phones)[:3]
    note(f"{len(followers(phones))} follow")

    for kind, sender in ("follower", authors[0]), ("mesh member", next(p for p in phones if len(p.status()["neighbours"]) > 2)):
        following = set(followers(phones)) - {sender}
        sleep(2)  # a phone drops its links before its stream has opened
        sender.ok("POST", "/ephemeral", kind.encode()), sleep(2)
        missed = [p for p in following & set(followers(phones)) if kind not in heard[p]]
        record.expect(not missed, f"with no loss, {len(missed)} followers miss a {kind}'s ephemeral message")
        copies = collections.Counter(heard[p].count(kind) for p in phones if p is not sender)
        record.expect(max(copies) == 1 and copies[1] >= 0.95 * len(phones), f"phones got so many copies of a {kind}'s ephemeral message: {dict(copies)}")
        note(f"{copies[0]} miss a {kind}'s ephemeral message")

    def flows(when: str) -> None:
        began, ids = now(), [record.send(author) for author in authors]
        behind = lambda: [p for p in phones if not set(ids) <= {m["id"] for m in p.ok("GET", "/messages?before=end&limit=600")["messages"]}]
        record.expect(until(lambda: not behind(), 60, 0.5), f"{when}, messages have not reached all in 60 s")
        record.expect(all(a.state(id, 20) == "confirmed" for a, id in zip(authors, ids)), f"{when}, a message is not confirmed")
        note(f"{when} {now() - began:.1f} s")
    net.loss(10), record.write(followers(phones)[-1], 3)
    flows("with no fault")
    for when, keeper in ("after a mirror's death", fleet.mirrors()[0]), ("after a seat's", fleet.seats[0]):
        keeper.kill(), flows(when), fleet.restart(keeper)
    assert until(most_follow, 60, 2), "the phones have stopped following"
    authors = followers(phones)[:3]
    for keeper in fleet.keepers:
        keeper.kill()
    flows("after the fleet's"), flows("once more")
    for keeper in fleet.keepers:
        fleet.start(keeper)
    flows("after its return")
    began = now()
    record.expect(until(most_follow, 300, 2), "the phones do not follow again")
    note(f"{len(followers(phones))} follow again after {now() - began:.0f} s")
    record.wrong += crashes(net)
    return record.verdict(phones, ", ".join(figures))


launch(case, 700)
