#!/usr/bin/env python3
"""Bob has subscribed to pushes. Without a network he discards the channel, and his app is killed as soon as that has returned. It starts, and the network is back.
Right (docs/visits.md: Discard ends a subscription, "for which the node goes on trying across restarts"): he is not pushed. With `control` the kill comes 2 s later."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Endpoint, Gateway

def case(net):
    gateway, fleet, (ann, bob), pushes = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), net.members(2), []
    mode, endpoint = "".join(sys.argv[2:3]), Endpoint(gateway, pushes.append)
    subscribe = lambda: (bob.ok("POST", "/sync?by=keepers", timeout=40), bob.ok("PUT", "/subscription", endpoint.subscription, timeout=40))
    fleet.attach(ann), sleep(2), subscribe(), bob.ok("POST", "/v1/node/sleep"), ann.send("first")
    if not until(lambda: pushes, 30):
        raise RuntimeError("the first message was not pushed")
    bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync?by=keepers"), bob.log()
    net.isolate("out", bob), bob.ok("DELETE", "?discard=true"), mode == "control" and sleep(2), bob.kill()
    files = glob.glob("farewells*", root_dir=bob.dir)
    bob.start(), net.heal("out"), sleep(15), pushes.clear()
    if not kept(ann, ann.send("second")):
        raise RuntimeError("the second message was not kept")
    return not until(lambda: pushes, 15), f"Bob got {len(pushes)} push(es) for the second message; at the kill his folder had {files}"

launch(case)
