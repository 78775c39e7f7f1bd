#!/usr/bin/env python3
"""Ann and Bob have 1,500 messages, which his app has read. Bob attaches a fleet, and subscribes at once, while his packets to one keeper are lost (not with `plain`). Nobody writes. That is done in up to twelve channels.
Right (P3; commit 1ee49704): he gets no push. With `control` he subscribes once the history is kept, and loses nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Endpoint, Gateway

def case(net):
    gateway, fleet, (ann, bob), pushes = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), net.members(2), []
    endpoint, began = Endpoint(gateway, pushes.append), now()
    for n in range(1, 13):
        bob.join(ann.create()), linked([ann, bob]), chatter(ann, 1500, 2000, [bob])
        assert len(ids := bob.ids()) == 1500
        fleet.attach(bob)
        if "control" in sys.argv:
            assert kept(bob, ids[-1])
            sleep(3)
        {"plain", "control"} & set(sys.argv) or net.cut("lossy", [bob], [fleet.keepers[n % 3]])
        bob.ok("PUT", "/subscription", endpoint.subscription), net.heal("lossy")
        if until(lambda: pushes, 6) or now() - began > 110:
            break
    return not pushes, f"{len(pushes)} pushes of old history after {n} channels"

launch(case, 170)
