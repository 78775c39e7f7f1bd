#!/usr/bin/env python3
"""Bob writes 250 messages in a row, as the author of a channel of announcements does, and sleeps. His log has all that the keepers have. Then Ann writes 3.
In the control he writes 150.
Right (docs/previews.md): New counts other authors' messages that the log lacks. So it is 0, and then 3."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    bob = sleeper(ann)
    chat(ann, 5), pocket(ann), wake(bob), chat(bob, 150 if CONTROL else 250), wake(bob), pocket(bob)
    counts = [summary(bob)["new"]]
    wake(ann), chat(ann, 3)
    counts.append(summary(bob)["new"])
    return counts == [0, 3], f"New was {counts[0]} with no news, and {counts[1]} with 3 new messages"


launch(case)
