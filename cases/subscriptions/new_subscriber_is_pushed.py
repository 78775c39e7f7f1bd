#!/usr/bin/env python3
"""A phone subscribes while its packets to one keeper are lost, and sleeps. Another member writes at once. Each keeper is the one in turn.
Right (docs/visits.md): the phone gets a push. With `control` the member writes 5 s later."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, subscribe

def case(net):
    gateway, fleet, ann = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start().create()
    fleet.attach(ann), subscribe(gateway, ann), kept(ann, ann.send("hello"))
    for keeper in fleet.keepers * 2:
        bob = Node(net).start().join(ann)
        bob.ok("POST", "/sync?by=keepers"), sleep(3), net.cut("lossy", [bob], [keeper])
        pushes = subscribe(gateway, bob)
        bob.ok("POST", "/v1/node/sleep"), sleep(5 if "control" in sys.argv else 0.1)
        if not kept(ann, id := ann.send("welcome")):
            raise RuntimeError("the message was not kept")
        if not until(lambda: any(p["id"] == id for p in pushes), 45):
            return False, f"no push in 45 s, after keeper {keeper.n} had missed the subscription"
    return True, "every new subscriber got its push"

launch(case)
