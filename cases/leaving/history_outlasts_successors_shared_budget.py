#!/usr/bin/env python3
"""K and P have the same disk budget of 8 MB, as the phones of one app do, and F has none. P is also in seven other channels. F is off. K sends 1.5 MB, which P confirms, and leaves.
The other channels then fill the budget of P, which trims this one. Nothing more is written in it, so K would have kept it all.
Right (docs/limits.md: an heir has limits that are no tighter): F gets every message. With `control` the budget of P is one byte less."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    k, p, f = nodes = net.members(3)
    k.ok("PUT", "/v1/node/disk-budget", {"bytes": 8 << 20}), p.ok("PUT", "/v1/node/disk-budget", {"bytes": (8 << 20) - ("control" in sys.argv)})
    g, ours, others = Node(net).start(), p.channel, []
    for _ in range(7):
        others.append(p.join(g.create()).channel)
    p.channel = ours
    chatter(k, 1, readers=nodes), f.kill()
    ids = [k.send(payload(f"photo{i}", 50000)) for i in range(30)]
    assert until(lambda: not k.status()["outbox"], 40)
    k.ok("DELETE", ""), sleep(3)
    for g.channel in others:
        chatter(g, 30, 50000, [g])
    assert until(lambda: not p.has(ids[0]), 20, 1), "P did not trim"
    waited = bool(k.ok("GET", "/v1/node")["leaving"])
    f.start(), until(lambda: set(ids) <= set(f.ids()), 60, 2)
    lacked = len(set(ids) - set(f.ids()))
    return not lacked, f"F lacks {lacked} of 30 confirmed messages; K waited for it: {waited}; F: {f.brief()}"

launch(case, 175)
