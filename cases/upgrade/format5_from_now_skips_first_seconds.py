#!/usr/bin/env python3
"""SKEIN FIFTH_RELEASE. Ann runs the fifth release. Bob, on this build, joins from now, and his packets are lost for half a second. Ann writes 10 messages meanwhile.
Right (docs/promises.md, Exactly once): he gets all that was written after he joined, or reports it in `skipped`. With `control` Ann runs this build."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    bob = Node(net).start()
    net.binary = net.binary if "control" in sys.argv else os.path.abspath(sys.argv[2])
    ann = Node(net).start().create()
    ann.send("before"), sleep(1), net.isolate("signal", bob), bob.join(ann, from_now=True), sleep(0.1)
    ids = [(ann.send(f"after the join {i}"), sleep(0.03))[0] for i in range(10)]
    net.heal("signal"), bob.ok("POST", "/sync?wait=60", timeout=70), until(lambda: set(ids) <= set(bob.ids()), 15)
    lacked, s = set(ids) - set(bob.ids()), bob.status()
    return not lacked or s["skipped"] > 0, f"after Sync Bob lacks {len(lacked)} of the 10 messages written after his join; synced={s['synced']} {bob.brief()}"

launch(case, 120)
