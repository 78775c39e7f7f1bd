#!/usr/bin/env python3
"""Bob's node sleeps, on a good network. He joins by an invite that names the keepers, subscribes, and checks `owed` before the app is suspended. Then Ann writes. It needs ntfy.
Right (go doc: Subscribe uses the network even if the node sleeps, like AttachFleet; docs/api.md: Owed counts a change of pushes that the keepers lack): he is pushed, or `owed` is not 0.
With `control` the node is awake for the join and the call."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Endpoint, Gateway

def case(net):
    gateway, fleet, ann, bob, pushes = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start().create(), Node(net).start(), []
    fleet.attach(ann), kept(ann, ann.send("welcome"))
    "control" in sys.argv or bob.ok("POST", "/v1/node/sleep")
    status, reply = bob.join(ann).call("PUT", "/subscription?wait=10", Endpoint(gateway, pushes.append).subscription)
    owed = bob.status()["owed"]
    bob.ok("POST", "/v1/node/sleep"), sleep(3)
    if not kept(ann, ann.send("news")):
        raise RuntimeError("the message was not kept")
    until(lambda: pushes, 8)
    return bool(pushes or owed), f"Subscribe gave {status} {reply.get('error', '')!r}, owed was {owed}, and {len(pushes)} push(es) came"

launch(case)
