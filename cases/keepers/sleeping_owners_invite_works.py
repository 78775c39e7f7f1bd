#!/usr/bin/env python3
"""Ann's node sleeps, and has no introducer. She creates an owned channel, attaches keepers and takes an invite. Bob joins.
Right (docs/visits.md): he gets in through the keepers. With `control` her node is awake until she has the invite."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start()
    if "control" not in sys.argv:
        ann.ok("POST", "/v1/node/sleep")
    fleet.attach(ann.create(owner_key=os.urandom(32).hex()))
    invite = ann.invite()
    ann.ok("POST", "/v1/node/sleep")
    bob = Node(net).start().join(invite)
    return until(lambda: bob.status()["synced"], 30, 1), bob.brief()

launch(case)
