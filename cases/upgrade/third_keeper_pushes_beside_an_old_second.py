#!/usr/bin/env python3
"""SKEIN OLD [control]. During a rolling upgrade the channel's second keeper still runs OLD. The only push service answers 503 to the first and second keepers,
and takes the third's posts. Ann writes. In the control the second keeper runs SKEIN too. (With OLD as both arguments it passes as well.)
Right (docs/upgrading.md: all promises hold beside older nodes): the third keeper steps in, so Bob gets a push within 70 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fcm import *

class Order(dict):
    """Notes which keepers post, in order."""
    seen = []
    def get(self, keeper, default):
        keeper in self.seen or self.seen.append(keeper)
        return super().get(keeper, default)

def case(net):
    fleet, service = fleet_with_fcm(net)
    ann, device = Node(net).start().create(), Device(service, "/push/bob")
    fleet.attach(ann)
    bob = Node(net).start().join(ann)
    bob.ok("PUT", "/subscription", device.subscription | {"mentions_only": False}, timeout=40), await_whole(fleet), sleep(3)
    bob.ok("POST", "/v1/node/sleep")
    service.status_for = Order({keeper: 503 for keeper in fleet.keepers})
    ann.send("who posts in which order?")
    assert until(lambda: len(Order.seen) == 3, 40), "not all keepers tried"
    first, second, third = Order.seen
    service.status_for = {}
    bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync?by=keepers"), bob.log(), sleep(1), bob.kill(), sleep(12)
    if "control" not in sys.argv:
        second.kill()
        net.binary = sys.argv[2]
        fleet.start(second), await_whole(fleet), sleep(5)
    service.status_for, began = {first: 503, second: 503}, now()
    id = ann.send("the door is locked")
    assert kept(ann, id)
    got = until(lambda: [at - began for at, _, body in service.taken(device) if ann.ok("POST", "/v1/push", device.decrypt(body))["id"] == id], 70, 0.5)
    return bool(got), f"Bob got {told(got)}"

launch(case)
