#!/usr/bin/env python3
"""Bob has subscribed in an owned channel. He is banned, and leaves, while he is online and all keepers run. Later the moderator lifts the ban, and writes.
Right (P6; docs/visits.md: Leave ends a subscription, "unless the keepers are down for a minute"): he gets no push. With `control` he is not banned.
With `asleep` he is not banned, and leaves while his node sleeps. Needs ntfy."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *
from ntfy import *

CONTROL = "control" in sys.argv

def case(net):
    gateway, fleet, (ann, bob) = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), club(net, 2)
    fleet.attach(ann), kept(ann, ann.send("welcome")), bob.ok("POST", "/sync?by=keepers")
    pushes = subscribe(gateway, bob)
    if "asleep" in sys.argv:
        bob.ok("POST", "/v1/node/sleep")
    elif not CONTROL:
        assert set_role(ann, bob, "none") == 204 and until(lambda: bob.status()["role"] == "none", 20)
    bob.ok("DELETE", ""), sleep(10), bob.ok("POST", "/v1/node/sleep")
    assert set_role(ann, bob, "writer") == 204
    ann.ok("POST", "/sync?by=keepers"), sleep(2)
    assert kept(ann, ann.send("news"))
    until(lambda: pushes, 15)
    return not pushes, f"{len(pushes)} pushes after the Leave; still leaving: {len(bob.ok('GET', '/v1/node')['leaving'])}"

launch(case, 175)
