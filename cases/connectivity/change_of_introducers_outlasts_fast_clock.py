#!/usr/bin/env python3
"""A member sets the introducers while its clock is a year ahead, and the clock is then put right. All three members show that list.
Then another member, linked to all, sets a new one. Only that one process sees the wrong time, as in retention/fast_clock_at_start_trims_nothing.
Right: every member gets the new list. With `control` the clock was never wrong."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from clock import shift_clock

def case(net):
    a, b, c = nodes = net.members(3)
    names = lambda n: [i["name"] for i in n.status()["introducers"]]
    old, new = ["10.20.0.101:7400"], ["10.20.0.102:7400"]
    shift_clock(a.proc, 0 if "control" in sys.argv else 365 * 86400), sleep(3), linked(nodes)
    a.ok("PUT", "/introducers", {"introducers": old})
    shift_clock(a.proc, 0)
    if not until(lambda: all(names(n) == old for n in nodes), 20):
        raise RuntimeError("the first change did not spread")
    sleep(20)
    b.ok("PUT", "/introducers", {"introducers": new})
    sleep(60)
    return all(names(n) == new for n in nodes), f"a minute after {new} was set, with all linked and all clocks right, the members have {[names(n) for n in nodes]}"

launch(case)
