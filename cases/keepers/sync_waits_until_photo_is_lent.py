#!/usr/bin/env python3
"""Keepers retain 200 KB. Bob sleeps through six of Ann's photos. Her uplink has 384 kbit/s. They then take turns, ten times: wake, Sync (Ann for up to 10 s, Bob 3 s), sleep.
Right (B4; docs/visits.md: loans): Bob gets all photos. With `control` her uplink is fast."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    fleet.command("set", "--retain-bytes", "200KB"), fleet.attach(ann), kept(ann, ann.send("hello"))
    bob.ok("POST", "/sync?by=keepers", timeout=40), sleep(3), bob.ok("POST", "/v1/node/sleep")
    assert all(kept(ann, ann.send(payload(f"photo{i}", 60000))) for i in range(6)), "not kept"
    sleep(4), ann.ok("POST", "/v1/node/sleep")
    rate = next((a for a in sys.argv if a.endswith("kbit")), "384kbit")
    if "control" not in sys.argv:
        net.inside(ann.ns, lambda: sh(*f"tc qdisc add dev eth0 root tbf rate {rate} burst 4k latency 300ms".split()))
    def visit(p, wait):
        p.ok("POST", "/v1/node/wake")
        began, status = now(), p.call("POST", f"/sync?wait={wait}")[0]
        took = round(now() - began, 1)
        p.ok("POST", "/v1/node/sleep"), sleep(1)
        return status, took
    anns = []
    while visit(bob, 3) and not (ok := len(bob.ids()) == len(ann.ids())) and len(anns) < 10:
        anns.append(visit(ann, 10))
    return ok, f"Ann's Syncs and their seconds: {anns}; Bob: {bob.brief()}"

launch(case, 175)
