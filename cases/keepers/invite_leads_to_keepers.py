#!/usr/bin/env python3
"""Ann's channel has keepers and no introducer. She writes, takes an invite while on a visit, and pockets her phone. Bob joins.
Right (docs/visits.md): he gets her message from the keepers. With `control` she takes the invite while she is linked to them."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann), kept(ann, id := ann.send("hello")), until(lambda: ann.status()["neighbours"], 20)
    if "control" not in sys.argv:
        ann.ok("POST", "/v1/node/sleep"), sleep(1), ann.ok("POST", "/v1/node/wake"), ann.ok("POST", "/sync")
    invite = ann.invite()
    ann.ok("POST", "/v1/node/sleep")
    bob = Node(net).start().join(invite)
    return until(lambda: bob.has(id), 30, 1), bob.brief()

launch(case)
