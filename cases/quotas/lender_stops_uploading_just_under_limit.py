#!/usr/bin/env python3
"""Keepers retain 200 KB. Bob sleeps through 18,000 short lines of Ann's. While she sleeps, he wakes once for a Sync of 2 s. Ann then wakes and stays for 40 s.
Nobody else is awake, and nobody writes.
Right: once she has lent the keepers what they can hold, her phone goes quiet: under 1 MB in the last 20 s. With `control` there are 12,000 lines."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    sent = lambda: json.loads(sh("ip", "-j", "-s", "link", "show", f"v{ann.n}"))[0]["stats64"]["rx"]["bytes"]
    fleet.command("set", "--retain-bytes", "200KB"), fleet.attach(ann), kept(ann, ann.send("hello"))
    bob.ok("POST", "/sync?by=keepers", timeout=40), bob.ok("POST", "/v1/node/sleep")
    for _ in range(12 if "control" in sys.argv else 18):
        ann.ok("POST", "/v1/node/sleep")  # so that no carrier bundles them, as in a quiet channel
        [ann.send(payload(f"line{i}", 20)) for i in range(999)]
        last = ann.send("last")
        ann.ok("POST", "/v1/node/wake")
        assert until(lambda: kept(ann, last), 40), "not kept"
    sleep(4), ann.ok("POST", "/v1/node/sleep")
    bob.ok("POST", "/v1/node/wake"), bob.call("POST", "/sync?wait=2"), bob.ok("POST", "/v1/node/sleep")
    marks, began = [sent()], now()
    ann.ok("POST", "/v1/node/wake")
    ann.call("POST", "/sync?wait=2")
    for _ in range(4):
        sleep(10), marks.append(sent())
    return marks[-1] - marks[-3] < 1e6, f"Ann's upload in each 10 s, in MB: {[round((b - a) / 1e6, 1) for a, b in zip(marks, marks[1:])]}"

launch(case)
