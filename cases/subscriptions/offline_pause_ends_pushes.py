#!/usr/bin/env python3
"""Bob has subscribed to pushes. He pauses the channel during 13 s without a network. Then the network is back, and his node sleeps and wakes. 15 s later Ann writes.
Right (docs/visits.md: Pause suspends a subscription; a node "tries for 10 s after each of these calls, and again once it wakes"): he is not pushed.
With `control` he has a network. With `leave` or `discard` he does that instead, and restarts. With `resume` he resumes a paused channel instead, and
with `rejoin` he discards, joins and subscribes: then he must be pushed."""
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
    mode == "resume" and bob.ok("POST", "/pause"), sleep(2)
    mode == "control" or net.isolate("out", bob)
    if mode in ("leave", "discard", "rejoin"):
        bob.ok("DELETE", "?discard=true" * (mode != "leave")), bob.kill(), bob.start()
    else:
        bob.ok("POST", "/resume" if mode == "resume" else "/pause")
    sleep(13), net.heal("out"), bob.ok("POST", "/v1/node/sleep"), sleep(1), bob.ok("POST", "/v1/node/wake")
    mode == "rejoin" and (bob.join(ann), sleep(2), subscribe())
    sleep(15), bob.ok("POST", "/v1/node/sleep"), sleep(1), pushes.clear()
    if not kept(ann, ann.send("second")):
        raise RuntimeError("the second message was not kept")
    until(lambda: pushes, 15)
    return bool(pushes) == (mode in ("resume", "rejoin")), f"Bob got {len(pushes)} push(es) for the second message"

launch(case)
