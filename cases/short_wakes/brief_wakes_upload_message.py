#!/usr/bin/env python3
"""Ann writes 20 KB while her node sleeps. Then she and Bob each do what docs/visits.md shows, ten times: wake, sync, sleep. The round trip is 90 ms, with no loss.
Right: Bob gets the message. With `control` she stays for a second each time."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from line import switch

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    fleet.attach(ann), kept(ann, ann.send("welcome")), bob.ok("POST", "/sync?by=keepers")
    [p.ok("POST", "/v1/node/sleep") for p in (ann, bob)], switch(net, [*fleet.keepers, ann, bob])(0.09, 0)
    id = ann.send(payload("photo", 20000))
    for p in [ann, bob] * 10:
        p.ok("POST", "/v1/node/wake"), p.ok("POST", "/sync?by=keepers"), sleep("control" in sys.argv), p.ok("POST", "/v1/node/sleep"), sleep(0.5)
    return bob.has(id), f"after ten visits the message is {ann.state(id)}; Bob has it: {bob.has(id)}"

launch(case)
