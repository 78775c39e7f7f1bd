#!/usr/bin/env python3
"""Bob has joined with skip_behind 300. He writes 250 messages in a row, and sleeps. Ann writes 95, and Bob wakes on a line of 1 Mbit/s.
In the control, Ann writes one message after Bob's 250, and Bob gets it before he sleeps.
Right (docs/previews.md): Bob is 95 messages behind, which is under his limit. So he skips nothing, and gets all 95."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    bob = sleeper(ann, skip_behind=300)
    chat(ann, 5), pocket(ann), wake(bob), chat(bob, 250), pocket(bob), wake(ann)
    if CONTROL:
        chat(ann, 1), wake(bob), pocket(bob)
    news = chat(ann, 95, size=4000)
    pocket(ann), thin(bob, 1)
    new = summary(bob)["new"]
    wake(bob), sleep(3), wake(bob)
    lacked = set(news) - set(bob.ids())
    return not lacked, f"Bob was 95 behind, and his summary said {new}; after Sync he lacks {len(lacked)} of them: {bob.brief()}"


launch(case)
