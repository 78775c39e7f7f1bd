#!/usr/bin/env python3
"""A channel has keepers that serve tunnels, and no introducer. Bob joins by an invite, in an office that drops UDP.
Right (docs/tunnels.md): he gets the history through a keeper's tunnel. With `control` he has joined before he comes to the office."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    os.environ["NO_PROXY"] = "*"
    fleet, ann, bob = Fleet(net, "--tunnel", ":443"), Node(net).start().create(), Node(net).start()
    fleet.attach(ann), kept(ann, ann.send("hello"))
    if "control" in sys.argv:
        bob.join(ann).ok("POST", "/sync?by=keepers")
    net.rule("office", f"ip saddr {bob.ip} ip protocol udp", f"ip daddr {bob.ip} ip protocol udp")
    kept(ann, id := ann.send("agenda")), bob.join(ann)
    return until(lambda: bob.has(id), 40, 1), f"{bob.status()['way']} {bob.brief()}"

launch(case)
