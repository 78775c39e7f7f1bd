#!/usr/bin/env python3
"""150 phones join a channel that has keepers and no introducer, and stay awake. With `control` it has an introducer.
Right (docs/mirrors.md): within a minute, over a third of them follow the keepers and have no links."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from mirrored import *


def case(net: Net) -> tuple[bool, str]:
    fleet, first = WideFleet(net, 1000, size=3), Node(net).start()
    fleet.attach(first.create(introducers=introducer(fleet.keepers[0]) if "control" in sys.argv else []))
    phones = gather(first, fleet, 149)
    return until(lambda: len(followers(phones)) > 50, 60, 2), f"{len(followers(phones))} phones follow"


launch(case)
