#!/usr/bin/env python3
"""The keepers hold 100 KB of a busy channel. Bob's phone sleeps, and asks for its list of channels a little over 100 times, each time after the keepers have trimmed what it saw the time before.
Then, while Ann sleeps, Bob opens the channel: he skips, syncs, and writes "hello". In the control the keepers trim nothing.
Right (docs/previews.md): ErrBusy from Send means "sync first". So once he has synced, the message is saved."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    if not CONTROL:
        fleet.command("set", "--retain-bytes", "100KB")
    say(ann, 3)
    bob = sleeper(ann, give_up_after_seconds=5)
    for _ in range(108):
        say(ann, 5, size=40000), sleep(1.25), summary(bob)  # a keeper trims nothing that is under a second old
    pocket(ann), bob.ok("POST", "/skip", timeout=40), wake(bob)
    replies = [bob.post("hello", "key")]
    for remedy in lambda: (sleep(5), wake(bob)), lambda: bob.ok("GET", "/preview"), lambda: bob.ok("POST", "/give-up"), lambda: (bob.kill(), bob.start(), wake(bob)):
        if replies[-1][0] != 200:
            remedy(), replies.append(bob.post("hello", "key"))
    return replies[0][0] == 200, f"sends after the Sync, a second Sync, a preview, GiveUp and a restart got {[status for status, _ in replies]}: {replies[-1][1].get('error', '')}; {bob.brief()}"


launch(case)
