#!/usr/bin/env python3
"""A quiet channel's last message expires at its keepers while Bob sleeps, and its author is gone. Two keepers are then replaced, one at a time. Bob wakes and syncs.
Right (README.md): he is told that he lacks something, so his sync fails or he has a gap. With `control` no keeper is replaced."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    fleet.attach(ann), bob.ok("POST", "/sync?by=keepers"), bob.ok("POST", "/v1/node/sleep")
    kept(ann, id := ann.send("old news")), ann.kill(), fleet.command("set", "--retain-age", "10s"), sleep(30)
    for seat in range(2 * ("control" not in sys.argv)):
        fleet.replace(seat)
    bob.ok("POST", "/v1/node/wake")
    status = bob.call("POST", "/sync?by=keepers&wait=15")[0]
    return status != 204 or bob.has(id) or bob.status()["skipped"] > 0, f"the sync got {status}; {bob.brief()}"

launch(case)
