#!/usr/bin/env python3
"""A channel of 150 phones has an introducer and seven keepers, and most phones follow those with no links. Its quota fills up. With `revoked` its account is revoked
instead, and with `seats` two of its seats die. A follower then writes, and so does a member of the mesh, at 10% loss.
Right (docs/keepers.md): within a minute all phones have both messages, and those are confirmed. Once the fault is over they are kept, and every log is whole."""
import sys
sys.dont_write_bytecode = True
from mirrored import *


def case(net: Net) -> tuple[bool, str]:
    fleet, first, record, times = WideFleet(net, 50), Node(net).start(), Record(net), []
    fleet.attach(first.create(introducers=introducer(fleet.keepers[0]))), record.backlog(first, [20_000] * 5)
    phones = [first, *gather(first, fleet, 149)]
    assert until(lambda: len(followers(phones)) >= 70, 120, 2), f"only {len(followers(phones))} phones follow"
    authors = [next(p for p in phones if len(p.status()["neighbours"]) > 2), followers(phones)[-1]]
    if "seats" in sys.argv:
        fleet.seats[0].kill(), fleet.seats[1].kill()
        mend = lambda: [fleet.start(k) for k in fleet.seats[:2]]
    elif "revoked" in sys.argv:
        fleet.command("revoke", "app")
        mend = lambda: fleet.command("revoke", "app", "--undo")
    else:
        fleet.command("set", "--channel-bytes", "50000")
        mend = lambda: fleet.command("set", "--channel-bytes", "0")
    net.loss(10), sleep(2)
    for author in authors:
        began, id = now(), record.send(author)
        lacking = lambda: [p for p in phones if not p.has(id)]
        record.expect(until(lambda: not lacking(), 60, 0.5), f"after a minute {len(lacking())} phones lack a message")
        record.expect(author.state(id, 20) == "confirmed", "a message is not confirmed")
        assert not author.ok("GET", f"/messages/{id}").get("kept"), "the keepers took the message"
        times.append(f"{now() - began:.1f} s")
    mend()
    record.wrong += crashes(net)
    return record.verdict(phones, "they reached all in " + " and ".join(times))


launch(case, 500)
