#!/usr/bin/env python3
"""Ann keeps 200 KB. Bob joins from now with no signal. Ann writes 60 long messages and trims the first. Eve keeps all, and sleeps. Dan joins in the ordinary way, and reports those as a gap.
Ann sleeps. Bob's signal comes back, and he meets Dan. Eve wakes 3 s later.
Right (docs/promises.md, Exactly once): he gets all that was written after he joined, or what he goes without is reported in `skipped`.
With `control` Dan sleeps, and Bob meets Ann."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    at, (ann, dan, bob) = Host(net, "v4").introduce().at4, (Host(net, "v4", "--listen", ":7000").start() for _ in range(3))
    ann.create(retain_bytes=200000, introducers=[at]), ann.send("before"), sleep(1)
    drop(f"ip saddr {bob.ip4}", f"ip daddr {bob.ip4}"), bob.join(ann, from_now=True), sleep(3)
    eve = Host(net, "v4", "--listen", ":7000").start().join(ann)
    ids = [(ann.send(payload(f"after{i}", 10000)), sleep(0.1))[0] for i in range(60)]
    if not until(lambda: eve.has(ids[-1]) and not ann.has(ids[5]), 30):
        raise RuntimeError("nothing was trimmed")
    eve.ok("POST", "/v1/node/sleep")
    if not until(lambda d=dan.join(ann): d.has(ids[-1]) and d.status()["skipped"], 80):
        raise RuntimeError("Dan passed no gap: " + dan.brief())
    sleep(2), (dan if "control" in sys.argv else ann).ok("POST", "/v1/node/sleep")
    drop(), bob.ok("POST", "/v1/node/network-changed"), until(lambda: bob.status()["neighbours"], 30), sleep(3)
    eve.ok("POST", "/v1/node/wake"), until(lambda: len(bob.status()["neighbours"]) > 1, 30), bob.ok("POST", "/sync?wait=80", timeout=90), sleep(3)
    lacked, s = set(ids) - set(bob.ids()), bob.status()
    return not lacked or s["skipped"] > 0, f"after Sync Bob lacks {len(lacked)} of the 60 messages written after his join; synced={s['synced']} {bob.brief()}; Dan: {dan.brief()}"

launch(case, 178)
