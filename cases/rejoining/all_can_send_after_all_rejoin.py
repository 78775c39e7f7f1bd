#!/usr/bin/env python3
"""No fault. Three members leave one after the other, each after a last word. Later all three join again, and stay online.

Right: a neighbour was the last to leave, so the wait for former heads ends after a search, and all can send (storage.md, Joining again).
control: nobody writes between the departures."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    nodes = net.members(3)
    invite = nodes[2].invite()
    chatter(nodes[0], 3, readers=nodes)
    for i, n in enumerate(nodes):
        if "control" not in sys.argv and i < 2:
            chatter(n, 1, readers=nodes[i:])
        n.ok("DELETE", "")
        if not until(lambda: not n.ok("GET", "/v1/node")["leaving"], 20):
            raise RuntimeError("a member did not leave")
    [n.join(invite) for n in reversed(nodes)], linked(nodes)
    ok = until(lambda: not any(n.status()["recovering"] for n in nodes), 150, 1)
    return ok, "; ".join(f"{name}: send gives {n.post('hello again')[0]}, missing {len(n.status()['missing'])}" for name, n in zip("ABC", nodes))

launch(case)
