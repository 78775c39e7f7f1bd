#!/usr/bin/env python3
"""Asleep, Ann writes a short line and then a photo of 60 KB. She wakes once for a Sync of 2 s on 128 kbit/s, and then ten times on a fast line (with `thin`, the slow one).
Right (V10; docs/visits.md: short wakes add up): the photo is kept. With `control` the photo comes before the line."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    fleet.attach(ann), kept(ann, ann.send("welcome")), bob.ok("POST", "/sync?by=keepers"), sleep(3)
    [p.ok("POST", "/v1/node/sleep") for p in (ann, bob)]
    ids = [ann.send(text) for text in ["look at this", payload("photo", 60000)][::-1 if "control" in sys.argv else 1]]
    net.inside(ann.ns, lambda: sh(*"tc qdisc add dev eth0 root tbf rate 128kbit burst 4k latency 300ms".split()))
    for wakes in range(1, 12):
        ann.ok("POST", "/v1/node/wake")
        reply = ann.call("POST", "/sync?wait=2")
        ann.ok("POST", "/v1/node/sleep"), sleep(1)
        if wakes == 1 and "thin" not in sys.argv:
            net.inside(ann.ns, lambda: sh(*"tc qdisc del dev eth0 root".split()))
        if ok := ann.state(ids[-1]) == "confirmed":
            break
    return ok, f"after {wakes} wakes both are confirmed: {ok}; the last Sync got {reply}; {ann.brief()}"

launch(case)
