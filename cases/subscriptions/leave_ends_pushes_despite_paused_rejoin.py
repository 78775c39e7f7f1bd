#!/usr/bin/env python3
"""Bob has pushes. Offline, he discards the channel, joins it again, subscribes a new endpoint and pauses it. He is then online and awake for 30 s, and Ann writes.
Right (docs/visits.md: Discard ends pushes, Pause suspends them, and the node brings the keepers what it owes whenever it is awake): no push comes.
Wrong: the farewell waits for the new subscription, which a channel that was paused before it met anybody never offers. With `control` he does not subscribe again."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, Endpoint

def case(net):
    gateway, fleet, ann, pushes = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start().create(), []
    fleet.attach(ann), kept(ann, ann.send("hello"))
    bob = Node(net).start().join(ann)
    bob.ok("POST", "/sync"), bob.ok("PUT", "/subscription", Endpoint(gateway, pushes.append).subscription)
    net.isolate("off", bob), bob.ok("DELETE", "?discard=true"), bob.join(ann)
    "control" in sys.argv or bob.call("PUT", "/subscription", Endpoint(gateway, len).subscription, timeout=2)
    bob.ok("POST", "/pause"), net.heal("off"), sleep(30)
    assert kept(ann, ann.send("news"))
    sleep(6)
    return not pushes, f"the discarded subscription of a paused channel got {len(pushes)} pushes"

launch(case)
