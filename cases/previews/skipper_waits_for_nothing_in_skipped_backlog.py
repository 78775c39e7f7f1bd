#!/usr/bin/env python3
"""The keepers hold 100 KB. While Ann writes, Bob's sleeping phone asks for three summaries. Ann goes to sleep. Bob and Cy skip and sync, and Bob writes "hello", which is kept.
In the control Bob asks for no summary.
Right (docs/previews.md): Cy has given the backlog up, and never asks for it. So he gets Bob's message at once, as a member that has joined from now does."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann), fleet.command("set", "--retain-bytes", "100KB")
    say(ann, 3)
    bob, cy = sleeper(ann), sleeper(ann)
    for turn in range(5):
        say(ann, 6, size=40000), sleep(1.5)
        if turn < 3 and not CONTROL:
            summary(bob)
    dan = sleeper(ann, from_now=True)
    pocket(ann)
    for phone in cy, bob:
        phone.ok("POST", "/skip", timeout=40), wake(phone)
    hello, began = say(bob, 1)[0], now()
    wake(dan)
    if not dan.has(hello):
        raise RuntimeError("the member from now lacks the message")
    got = until(lambda: cy.has(hello), 90, 0.5)
    return bool(got) and now() < began + 20, f"after {now() - began:.0f} s the skipper {'has' if got else 'lacks'} the message: {cy.brief()}"


launch(case)
