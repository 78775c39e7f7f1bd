#!/usr/bin/env python3
"""Three of four members have just gone to sleep. A newcomer joins through the fourth, and sends.
Right, by docs/protocol.md (Receipts): further members are known to its neighbour, so one receipt confirms only after 10 s.
With `control` it joins before they go to sleep."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, *others = nodes = net.members(4)
    chatter(a, 3, readers=others)
    new, control = Node(net).start(), sys.argv[-1] == "control"
    if control:
        new.join(a), linked([*nodes, new]), sleep(2)
    [n.ok("POST", "/v1/node/sleep") for n in others], sleep(1)
    control or new.join(a)
    began = now()
    assert new.state(id := new.send("hello"), wait=40) == "confirmed"
    took, holders = now() - began, sum(n.has(id) for n in nodes)
    return holders >= 3 or took > 8, f"confirmed after {took:.1f} s, held by {holders} of 4 other members"

launch(case)
