#!/usr/bin/env python3
"""Offline, Bob subscribes a new endpoint, which the node then owes, and then two different ones that the keepers will refuse. He comes online, and Ann writes.
Right (docs/visits.md: after a refusal the earlier one stands): the new endpoint gets the push. With `control` he tries only one bad endpoint."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, Endpoint

def case(net):
    gateway, fleet, ann, old, new = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start().create(), [], []
    fleet.attach(ann), kept(ann, ann.send("hello"))
    bob, good = Node(net).start().join(ann), Endpoint(gateway, new.append).subscription
    bob.ok("POST", "/sync"), bob.ok("PUT", "/subscription", Endpoint(gateway, old.append).subscription), net.isolate("off", bob)
    for s in [good] + [{**good, "endpoint": f"{Gateway.url}:81/{i}"} for i in range(1 if "control" in sys.argv else 2)]:
        bob.call("PUT", "/subscription", s, timeout=1)
    net.heal("off"), sleep(25), bob.ok("POST", "/v1/node/sleep"), sleep(1)
    assert kept(ann, ann.send("news"))
    sleep(6)
    return bool(new) and not old, f"the new endpoint got {len(new)} pushes, and the one that it replaced {len(old)}"

launch(case)
