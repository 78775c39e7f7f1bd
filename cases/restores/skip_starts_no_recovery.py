#!/usr/bin/env python3
"""Bob's app starts, sends a message, syncs, sends a typing notice, and sleeps 0.3 s later. In a second short wake he sends two more messages. Ann then writes 300, and sleeps. Bob skips them, syncs, and writes.
Nothing is ever copied, restored or damaged. In the control the first wake goes on for 5 s after the typing notice.
Right (docs/previews.md, docs/recovery.md): a skip leaves the member as it is, and only a folder that has lost something recovers. So his message is saved."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    say(ann, 3)
    bob = sleeper(ann)
    bob.proc.terminate(), bob.proc.wait(), bob.start()
    write(bob, 1), wake(bob), bob.ok("POST", "/ephemeral", "typing"), sleep(5 if CONTROL else 0.3), pocket(bob)
    sleep(1), say(ann, 3)
    last = write(bob, 2)[-1]
    bob.ok("POST", "/v1/node/wake"), await_kept(bob, last), pocket(bob)
    say(ann, 300, size=3000), pocket(ann)
    bob.ok("POST", "/skip", timeout=40), wake(bob)
    began = now()
    while (reply := bob.call("POST", "/messages", b"hello", {"Idempotency-Key": "key"}, timeout=40))[0] != 200 and now() < began + 60:
        sleep(1)
    return reply[0] == 200 and now() < began + 5, f"after {now() - began:.0f} s Bob's send got {reply[0]} {reply[1].get('error', '')}"


launch(case)
