#!/usr/bin/env python3
"""The keepers and Ann keep 200 KB of a channel. Bob's sleeping app asks once for its unread counts. The channel goes on for 24,000 messages, so that nobody remembers the message
that was newest then. Bob skips the backlog, writes "hello", and wakes. With `restart` his app first asks for its counts again, and is ended and started.
Right (docs/previews.md: an answer "goes straight to the keepers"; docs/promises.md: a member that stays gets every message): within 15 s "hello" is kept, and Ann has it.
With `control` Bob's app does not ask for its counts the first time."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *

LIMIT = 200_000


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create(retain_bytes=LIMIT)
    fleet.command("set", "--retain-bytes", str(LIMIT)), fleet.attach(ann), say(ann, 1)
    bob = sleeper(ann)
    old = say(ann, 5)[-1]
    if not CONTROL:
        summary(bob)
    for _ in range(8):
        bulk(ann, 3000, 20, conns=4), until(lambda: not ann.status()["outbox"], 90)
    say(ann, 1)
    if not until(lambda: all(ann.call("GET", f"/preview/{old}")[0] == 404 for _ in range(5)) and ann.state(old) == "unknown", 30, 1):
        raise RuntimeError("nothing was trimmed")
    sleep(3)
    if "restart" in sys.argv:
        summary(bob), sleep(3), bob.kill(), bob.start()
    bob.ok("POST", "/skip")
    began, hello = now(), bob.send("hello")
    bob.ok("POST", "/v1/node/wake")
    arrived = until(lambda: kept(bob, hello) and ann.has(hello), 70)
    return bool(arrived) and now() < began + 15, f"after {now() - began:.0f} s hello {'was' if arrived else 'was not'} kept and with Ann; Ann reports {ann.status()['skipped']} gaps"


launch(case)
