#!/usr/bin/env python3
"""A phone gets a push and reads the message. While a keeper is down, it ends its subscription. The keeper starts, and reaches its siblings only 3 s later. Each keeper is the one in turn.
Right (docs/visits.md): the phone gets no further push. With `control` the keeper reaches them at once."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, subscribe

def case(net):
    gateway, fleet, ann, bob = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start(), Node(net).start()
    fleet.attach(ann.create()), bob.join(ann).ok("POST", "/sync?by=keepers")
    for keeper in fleet.keepers:
        pushes = subscribe(gateway, bob)
        bob.ok("POST", "/v1/node/sleep"), sleep(1), kept(ann, ann.send("news")), sleep(3), bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync")
        keeper.kill(), bob.ok("PUT", "/subscription", {"endpoint": ""}), bob.ok("POST", "/v1/node/sleep"), sleep(3), pushes.clear()
        if "control" not in sys.argv:
            net.isolate("slow", keeper)
        fleet.start(keeper), sleep(3), net.heal("slow"), sleep(7)
        if pushes:
            return False, f"keeper {keeper.n} pushed a message that had been read, to a subscription that had ended"
        bob.ok("POST", "/v1/node/wake")
    return True, "nothing was pushed"

launch(case)
