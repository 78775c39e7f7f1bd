#!/usr/bin/env python3
"""Keepers retain 200 KB. Bob sleeps through ten of Ann's photos, and then wakes once for a Sync of 2 s. Ann, on an uplink of 128 kbit/s, now wakes six times:
she syncs for up to 2 s, writes a short line, waits up to 2 s until it is kept, and sleeps.
Right (V10, V2): each Sync succeeds and each line is kept, since nothing of hers is long. With `control` Bob does not wake."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    fleet.command("set", "--retain-bytes", "200KB"), fleet.attach(ann), kept(ann, ann.send("hello"))
    bob.ok("POST", "/sync?by=keepers", timeout=40), sleep(3), bob.ok("POST", "/v1/node/sleep")
    assert all(kept(ann, ann.send(payload(f"photo{i}", 60000))) for i in range(10)), "not kept"
    sleep(4), ann.ok("POST", "/v1/node/sleep")
    if "control" not in sys.argv:
        bob.ok("POST", "/v1/node/wake"), bob.call("POST", "/sync?wait=2"), bob.ok("POST", "/v1/node/sleep")
    rate = next((a for a in sys.argv if a.endswith("kbit")), "128kbit")
    net.inside(ann.ns, lambda: sh(*f"tc qdisc add dev eth0 root tbf rate {rate} burst 4k latency 300ms".split())), sleep(10)
    wakes = []
    for i in range(6):
        ann.ok("POST", "/v1/node/wake")
        synced = ann.call("POST", "/sync?wait=2")[0]
        wakes.append((synced, bool(ann.call("GET", f"/messages/{ann.send(f'line {i}')}?wait=2&until=kept")[1].get("kept"))))
        ann.ok("POST", "/v1/node/sleep"), sleep(3)
    return set(wakes) == {(204, True)}, f"each wake's Sync, and whether its line was kept: {wakes}; {ann.brief()}"

launch(case)
