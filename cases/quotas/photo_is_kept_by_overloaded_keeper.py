#!/usr/bin/env python3
"""Keepers retain 200 KB. Bob sleeps through 22,000 short lines of Ann's, and wakes once for 2 s. Ann lends the keepers what they can hold.
Later, on an uplink of 128 kbit/s, she writes a photo of 60 KB, wakes six times for 3 s, and then stays awake for 40 s.
Right (B2, V10; docs/visits.md: short wakes add up): the photo is kept. With `control` Bob does not wake."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    sent = lambda: json.loads(sh("ip", "-j", "-s", "link", "show", f"v{ann.n}"))[0]["stats64"]["rx"]["bytes"]
    fleet.command("set", "--retain-bytes", "200KB"), fleet.attach(ann), kept(ann, ann.send("hello"))
    bob.ok("POST", "/sync?by=keepers", timeout=40), bob.ok("POST", "/v1/node/sleep")
    for _ in range(22):
        ann.ok("POST", "/v1/node/sleep")  # so that no carrier bundles them, as in a quiet channel
        chatter(ann, 999)
        last = ann.send("last")
        ann.ok("POST", "/v1/node/wake")
        assert until(lambda: kept(ann, last), 40), "not kept"
    sleep(4), ann.ok("POST", "/v1/node/sleep")
    if "control" not in sys.argv:
        bob.ok("POST", "/v1/node/wake"), bob.call("POST", "/sync?wait=2"), bob.ok("POST", "/v1/node/sleep")
    for _ in range(2):
        before = sent()
        ann.ok("POST", "/v1/node/wake"), ann.call("POST", "/sync?wait=2"), sleep(4), ann.ok("POST", "/v1/node/sleep")
        print("Ann uploads", sent() - before)
    net.inside(ann.ns, lambda: sh(*"tc qdisc add dev eth0 root tbf rate 128kbit burst 4k latency 300ms".split()))
    id, before = ann.send(payload("photo", 60000)), sent()
    for wakes, wait in enumerate([3] * 6 + [40], 1):
        ann.ok("POST", "/v1/node/wake")
        if ok := bool(ann.call("GET", f"/messages/{id}?wait={wait}&until=kept", timeout=60)[1].get("kept")):
            break
        ann.ok("POST", "/v1/node/sleep"), sleep(1)
    return ok, f"after {wakes} wakes the photo is kept: {ok}; Ann has uploaded {(sent() - before) // 1000} KB; {ann.brief()}"

launch(case, 260)
