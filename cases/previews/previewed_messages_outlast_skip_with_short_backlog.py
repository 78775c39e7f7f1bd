#!/usr/bin/env python3
"""Bob is 40 messages behind. He previews them and skips, which succeeds. Before he has synced his app is killed. Ann writes 300 more, and Bob skips again, and syncs.
In the control he is 140 behind at first, so that the first skip gives something up.
Right (docs/previews.md): the messages that he had previewed before the first skip enter his log. A restart or a further skip does not undo that."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    say(ann, 3)
    bob = sleeper(ann)
    chat(ann, 140 if CONTROL else 40)
    previewed = {m["id"] for m in bob.ok("GET", "/preview?limit=40")["messages"]}
    bob.ok("POST", "/skip", timeout=40)
    bob.kill(), bob.start()
    say(ann, 300, size=3000)
    bob.ok("POST", "/skip", timeout=40), wake(bob)
    until(lambda: previewed <= set(bob.ids()), 30, 1)
    lacked = previewed - set(bob.ids())
    return not lacked, f"Bob's log lacks {len(lacked)} of the {len(previewed)} messages that he had previewed: {bob.brief()}"


launch(case)
