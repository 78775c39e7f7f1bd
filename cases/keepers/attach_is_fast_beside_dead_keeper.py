#!/usr/bin/env python3
"""One keeper of four is dead. An app whose pass has a limit, far from reached, attaches new channels.
Right (K2): the others go on, and once the death is known an attach takes under 2 s. With `control` the pass has no limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann, fourth = Fleet(net), Node(net).start(), Node(net)
    address = fleet.enrol(fourth)
    fleet.start(fourth), fleet.command("add", address), sleep(2), fourth.kill(), sleep(8)
    text, took = fleet.command("pass", "--account", "app", *([] if "control" in sys.argv else ["--channels", "100"])), []
    for _ in range(7):
        began = now()
        ann.create().ok("PUT", "/fleet", {"fleet": text}), took.append(round(now() - began, 1))
    return max(took[1:]) < 2, f"the attaches took {took} s"

launch(case, 90)
