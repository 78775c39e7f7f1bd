#!/usr/bin/env python3
"""52 phones (or the number given) run one app, which sets a disk budget of 500 MB. Each is in this channel and in one other. All are online, and have the five short messages. One leaves.
Right (S9, S11): nobody wants more of it, so its departure ends within 60 s, and it gets no later message. With `control` they are in no other channel."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    nodes = net.members(next((int(a) for a in sys.argv if a.isdigit()), 52))
    for n in nodes:
        n.ok("PUT", "/v1/node/disk-budget", {"bytes": 500 << 20})
        "control" in sys.argv or n.ok("POST", "/v1/channels", {"name": "other"})
    chatter(nodes[0], 5, readers=nodes), sleep(10)
    leaver, began = nodes[len(nodes) // 2], now()
    leaver.ok("DELETE", "")
    left = until(lambda: not leaver.ok("GET", "/v1/node")["leaving"], int(os.environ.get("WAIT", 60)), 0.5)
    return left, f"after {now() - began:.0f} s its node lists as leaving: {leaver.ok('GET', '/v1/node')['leaving']}"

launch(case, 110 + int(os.environ.get("WAIT", 60)))
