#!/usr/bin/env python3
"""A channel has 80 messages, and 3 of them mention Bob. Ten seconds later he joins from now, and his app at once asks for its list of channels. In the control it syncs first.
Right (docs/previews.md: "You can then preview at once", and New leaves out "what the member has skipped"): the summary counts and lists nothing that his log never gets."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann, bob = Fleet(net), Node(net).start().create(), Node(net).start()
    fleet.attach(ann), write(ann, 3, mentions=bob.key), say(ann, 77), sleep(10)
    bob.join(ann, from_now=True)
    if CONTROL:
        wake(bob)
    told = summary(bob)
    wake(bob)
    came = len(bob.ids())
    return told["new"] <= came and not told.get("mentions"), f"the summary has {told['new']} new and {len(told.get('mentions', []))} mentions; after a Sync the log has {came} messages"


launch(case)
