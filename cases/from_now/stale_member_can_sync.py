#!/usr/bin/env python3
"""Two members keep 4 s of history, and all of it has expired when F joins from now. F sleeps with an empty log. The two write on, and G joins from now.
Then F wakes, with nothing in its log, and G calls Sync. No fault, no loss.
Right: G, which has every message since its start, syncs within 15 s and reports no gap. With `control` F stays asleep."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b, f, g = (Node(net).start() for _ in range(4))
    a.create(retain_seconds=4), b.join(a, retain_seconds=4), linked([a, b])
    def write_and_expire(count):
        chatter(a, count, readers=[b], rate=200)
        if not until(lambda: not a.status()["messages"] and not b.status()["messages"], 70):
            raise RuntimeError("the history did not expire")
    write_and_expire(20)
    f.join(a, from_now=True), f.ok("POST", "/sync"), f.ok("POST", "/v1/node/sleep")
    write_and_expire(1500)
    g.join(a, from_now=True), g.ok("POST", "/sync"), chatter(a, 3, readers=[b, g])
    if "control" not in sys.argv[2:]:
        f.ok("POST", "/v1/node/wake"), linked([a, b, f, g])
    sleep(2)
    began = now()
    status, took = g.call("POST", "/sync?wait=90", timeout=100)[0], now() - began
    return status == 204 and took < 15 and not g.status()["skipped"], f"Sync at G gave {status} after {took:.0f} s; G: {g.brief()}"

launch(case)
