#!/usr/bin/env python3
"""K has a disk budget of 8 MB, and is also in seven empty channels. P has a budget of 2 MB and no other channel. F has no limit, and is off.
K sends 1.2 MB, which P confirms, and leaves. P then writes 1.5 MB, and its budget trims K's messages. K's budget had room for all of it, three times over.
Right (S9, docs/limits.md: an heir has limits that are no tighter): K keeps its copy, and F gets every message, as with 6ded60e4.
Wrong: K takes its least share, 1 MB, for its own limit, finds P's no tighter, and deletes its copy. With `control` K has no other channels."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    k, p, f = nodes = net.members(3)
    k.ok("PUT", "/v1/node/disk-budget", {"bytes": 8 << 20}), p.ok("PUT", "/v1/node/disk-budget", {"bytes": 2 << 20})
    for i in range(0 if "control" in sys.argv else 7):
        k.ok("POST", "/v1/channels", {"name": f"empty{i}"})
    chatter(k, 1, readers=nodes), f.kill()
    ids = [k.send(payload(f"photo{i}", 50000)) for i in range(24)]
    assert until(lambda: not k.status()["outbox"], 40) and set(ids) <= set(p.ids())
    k.ok("DELETE", ""), sleep(3)
    waited = bool(k.ok("GET", "/v1/node")["leaving"])
    g = Node(net).start().join(p, from_now=True)
    g.ok("POST", "/sync", timeout=40), chatter(p, 30, 50000, [g], 10)
    assert until(lambda: not p.has(ids[0]), 30, 1), "P did not trim"
    f.start(), until(lambda: set(ids) <= set(f.ids()), 60, 2)
    lacked = len(set(ids) - set(f.ids()))
    return not lacked, f"F lacks {lacked} of 24 confirmed messages; K waited for it: {waited}; F: {f.brief()}"

launch(case, 175)
