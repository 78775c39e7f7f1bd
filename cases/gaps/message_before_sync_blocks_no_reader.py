#!/usr/bin/env python3
"""The keepers and Ann keep 200 KB of a channel. Bob's app asks once for its unread counts, while he sleeps. The channel goes on, and the message that was newest then
is trimmed. Carl skips his backlog, and syncs. Bob writes "hello" before he has synced, and then skips and wakes. Ann gets that, and writes five more messages.
With `retain` Bob has a byte limit, and with `noskip` he does not skip. Carl does not skip with `newcomer`, where he has just joined, or with `gaveup`, where he gives up what was trimmed.
With `forgotten` the channel goes on for 24,000 messages, so that nobody remembers the old ID.
Right (docs/promises.md: every member gets every message that is written while it is there): within 15 s "hello" is kept, and Bob and Carl have all six messages.
With `control` Bob's app does not ask for its unread counts."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *

LIMIT = 200_000


def case(net):
    fleet, ann = Fleet(net), Node(net).start().create(retain_bytes=LIMIT)
    fleet.command("set", "--retain-bytes", str(LIMIT)), fleet.attach(ann), kept(ann, ann.send("welcome"))
    bob = sleeper(ann, **({"retain_bytes": LIMIT} if "retain" in sys.argv else {}))
    carl = Node(net) if "newcomer" in sys.argv else sleeper(ann)
    old = [ann.send(f"early {i}") for i in range(5)][-1]
    assert kept(ann, old), "the early messages were not kept"
    if "control" not in sys.argv:
        bob.ok("GET", "/v1/summaries")
    for _ in range(8):
        bulk(ann, *((3000, 20) if "forgotten" in sys.argv else (40, 3000)), conns=4), until(lambda: not ann.status()["outbox"], 90)
    assert kept(ann, ann.send("the end of the backlog")), "the backlog was not kept"
    assert until(lambda: all(ann.call("GET", f"/preview/{old}")[0] == 404 for _ in range(5)) and ann.state(old) == "unknown", 30, 1), "nothing was trimmed"
    if "newcomer" in sys.argv:
        carl.start().join(ann)
    elif "gaveup" not in sys.argv:
        carl.ok("POST", "/skip")
    carl.ok("POST", "/v1/node/wake")
    if "gaveup" in sys.argv:
        assert until(lambda: carl.status()["missing"], 60, 1), "Carl missed nothing"
        sleep(3), carl.ok("POST", "/give-up")
    for phone in (carl,):
        assert until(lambda: phone.call("POST", "/sync?wait=10")[0] == 204, 60), "a phone did not sync: " + phone.brief()
    sleep(2)
    began, hello = now(), bob.send("hello")
    "noskip" in sys.argv or bob.ok("POST", "/skip")
    bob.ok("POST", "/v1/node/wake")
    assert until(lambda: kept(bob, hello) and ann.has(hello), 60), "hello did not arrive"
    delay, news = now() - began, {hello, *(ann.send(f"later {i}") for i in range(5))}
    until(lambda: all(news <= set(phone.ids()) for phone in (bob, carl)), 75 - delay, 1)
    took, lacks = now() - began, [len(news - set(phone.ids())) for phone in (bob, carl)]
    return took < 15 and not any(lacks), (
        f"hello was kept after {delay:.1f} s; after {took:.0f} s Bob and Carl lack {lacks} of the 6 new messages, and report "
        f"{[len(phone.status()['missing']) for phone in (bob, carl)]} missing; Ann reports {ann.status()['skipped']} gaps; Carl's Sync gets {carl.call('POST', '/sync?wait=3')[0]}")


launch(case, 178)
