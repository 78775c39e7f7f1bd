#!/usr/bin/env python3
"""Bob joins from now on the fifth release, with no signal, and upgrades. Ann, on this release, then writes 20 messages. His signal comes back.
Right (docs/promises.md, Exactly once): he gets all that was written after he joined, or `skipped` reports it. With `control` he joins on this release. Takes SKEIN OLD_SKEIN."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    (ann, cy), new = net.members(2), net.binary
    net.binary = new if "control" in sys.argv else os.path.abspath(sys.argv[2])
    bob, net.binary = Node(net).start(), new
    chatter(ann, 5, readers=[cy]), net.isolate("signal", bob), bob.join(ann, from_now=True), bob.kill(), bob.start(), sleep(1)
    ids = [(ann.send(f"after the join {i}"), sleep(0.3))[0] for i in range(20)]
    sleep(3), net.heal("signal"), until(lambda: bob.status()["neighbours"], 40), bob.ok("POST", "/sync", timeout=40), sleep(3)
    lacked, s = set(ids) - set(bob.ids()), bob.status()
    return not lacked or s["skipped"] > 0, f"after Sync Bob lacks {len(lacked)} of 20; synced={s['synced']} {bob.brief()}"

launch(case, 120)
