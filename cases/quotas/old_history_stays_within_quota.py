#!/usr/bin/env python3
"""A channel has 3 MB of history, which Cay holds. While she sleeps, Ann, who keeps only 100 KB, attaches a fleet with a pass for 300 KB. Cay then wakes for 15 s.
Right (K9; docs/keepers.md: "no new message"): no keeper holds over twice what the pass allows.
With `control` Cay herself attaches."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (cay, bob) = Fleet(net), net.members(2)
    ann = Node(net).start().join(cay, retain_bytes=100_000)
    sizes = lambda: [k["status"]["bytes"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]
    linked([ann, bob, cay]), bob.join(cay, retain_bytes=100_000)
    chatter(cay, 300, 10000, [ann, bob], rate=50), sleep(4)
    assert ann.status()["trimmed"] and bob.status()["trimmed"], "not trimmed"
    if "control" in sys.argv:
        before = sizes()
        fleet.attach(cay, "app", "--bytes", "300KB")
    else:
        cay.ok("POST", "/v1/node/sleep"), fleet.attach(ann, "app", "--bytes", "300KB")
        first = ann.send("we have keepers now")
        assert until(lambda: kept(ann, first), 70), "not kept"
        before = sizes()
        cay.join(ann), cay.ok("POST", "/v1/node/wake")
    cay.call("POST", "/sync?by=keepers", timeout=40), sleep(15)
    return max(sizes()) <= 600_000, f"under a pass for 300,000 bytes the keepers held {before}, and now {sizes()}"

launch(case)
