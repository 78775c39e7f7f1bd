#!/usr/bin/env python3
"""44 members on a phone's line (400 ms round trip, 20% loss), all online. Four leave, one after another.
Right: a member that stays takes the log within a few round trips, so that "the copy is usually gone" when Leave returns. The median is under 5 s.
With `short` the leaver is awake for 6 s at a time, and must be done within ten such wakes.
control: 8 members, whose addresses fit one frame."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from line import switch

def case(net):
    members = net.members(8 if "control" in sys.argv else 44)
    chatter(members[0], 5, readers=members), sleep(8)
    switch(net, members)(0.4, 0.2), sleep(8)
    took = []
    if "short" in sys.argv:
        n = members[5]
        n.ok("POST", "/v1/node/sleep"), n.ok("DELETE", "")
        for wake in range(1, 11):
            n.ok("POST", "/v1/node/wake")
            if until(lambda: not n.ok("GET", "/v1/node")["leaving"], 6):
                return True, f"the copy was deleted in wake {wake}"
            n.ok("POST", "/v1/node/sleep"), sleep(1)
        return False, "it is still leaving after ten wakes"
    for n in members[:4]:
        began = now()
        n.ok("DELETE", ""), until(lambda: not n.ok("GET", "/v1/node")["leaving"], 40)
        took.append(round(now() - began, 1))
    return sorted(took)[2] < 5, f"the copies were deleted after {took} s"

launch(case)
