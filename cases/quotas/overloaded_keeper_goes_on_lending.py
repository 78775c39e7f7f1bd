#!/usr/bin/env python3
"""Keepers retain 200 KB. Bob sleeps through 22,000 short lines of Ann's, and wakes once for 2 s. Ann lends the keepers what they can hold. Bob then catches up over a link.
Now he sleeps through six photos. He and Ann take turns to wake for 3 s, six times.
Right (docs/visits.md: loans): he gets the photos. With `control` he does not wake before his catch-up."""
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
    [p.ok("POST", "/v1/node/wake") for p in (ann, bob)]
    level = lambda: bob.status()["messages"] == ann.status()["messages"]
    assert until(lambda: [p.call("POST", "/sync?wait=2") for p in (ann, bob)] and level(), 50, 1), "Bob did not catch up: " + bob.brief()
    bob.ok("POST", "/v1/node/sleep")
    assert all(kept(ann, ann.send(payload(f"photo{i}", 60000))) for i in range(6)), "not kept"
    sleep(4), ann.ok("POST", "/v1/node/sleep")
    for wakes, p in enumerate([bob, ann] * 6 + [bob], 1):
        p.ok("POST", "/v1/node/wake"), p.call("POST", "/sync?wait=1"), sleep(2), p.ok("POST", "/v1/node/sleep")
        if level():
            break
    return level(), f"after {wakes} wakes Ann has {ann.status()['messages']} messages; Bob: {bob.brief()}"

launch(case, 260)
