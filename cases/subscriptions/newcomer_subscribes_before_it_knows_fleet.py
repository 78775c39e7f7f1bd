#!/usr/bin/env python3
"""20 phones join asleep, with an invite from before the keepers were attached, and subscribe. At 20% loss each then wakes, syncs, waits until Status.Owed is 0 as docs/api.md says, and sleeps.
Right (visits.md: a newcomer owes the keepers its subscription; Owed counts that): each is pushed the next message. With `control` the invite names the keepers. Needs ntfy."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Endpoint, Gateway

def case(net):
    gateway = Gateway(net)
    fleet, ann = Fleet(net, "--push-gateway", gateway.url), Node(net).start().create()
    invite, pushes = ann.invite(), [[] for _ in range(20)]
    fleet.attach(ann)
    assert kept(ann, ann.send("welcome"))
    net.loss(20)
    for got in pushes:
        phone = Node(net, "--asleep").start().join(ann if "control" in sys.argv else invite)
        assert phone.call("PUT", "/subscription?wait=1", Endpoint(gateway, got.append).subscription)[0] == 504
        phone.ok("POST", "/v1/node/wake"), phone.call("POST", "/v1/node/sync?wait=15")
        assert until(lambda: not phone.status()["owed"], 30), "a subscription stayed owed"
        phone.ok("POST", "/v1/node/sleep")
    net.loss(0), sleep(3)
    assert kept(ann, ann.send("news"))
    until(lambda: all(pushes), 25)
    return all(pushes), f"{pushes.count([])} of 20 phones that slept with nothing owed got no push"

launch(case, 178)
