#!/usr/bin/env python3
"""Bob joins from now, and has no signal for a second. Ann writes five messages. Dan then joins from now too. Bob meets Dan within 2 s of his own join, and Ann later.
Right (docs/promises.md, Exactly once): he gets the five, or reports them in `skipped`. With `control` Dan joins 3 s later."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    at, (ann, dan, bob) = Host(net, "v4").introduce().at4, (Host(net, "v4", "--listen", ":7000").start() for _ in range(3))
    ann.create(introducers=[at]), ann.send("before"), sleep(2)
    drop(f"ip saddr {bob.ip4}"), bob.join(invite := ann.invite(), from_now=True), sleep(0.05)
    ids = [ann.send(f"after the join {i}") for i in range(5)]
    sleep(3 if "control" in sys.argv else 0.2), dan.join(invite, from_now=True), until(lambda: dan.status()["floor"], 5, 0.02)
    drop(f"ip saddr {bob.ip4} ip daddr {ann.ip4}"), sleep(3), drop()
    if not until(lambda: len(bob.status()["neighbours"]) == 2, 60):
        raise RuntimeError("Bob did not link to both")
    bob.ok("POST", "/sync?wait=60", timeout=70), until(lambda: set(ids) <= set(bob.ids()), 15)
    lacked, s = set(ids) - set(bob.ids()), bob.status()
    return not lacked or s["skipped"] > 0, f"after Sync Bob lacks {len(lacked)} of the 5 messages written after his join; synced={s['synced']} {bob.brief()}"

launch(case, 175)
