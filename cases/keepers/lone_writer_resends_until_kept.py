#!/usr/bin/env python3
"""Ann is a channel's only writer. She and Bob keep 10 s of history, and cannot reach the keepers until one confirmed notice has expired. She then writes again.
Right (docs/visits.md): an author resends a message until it is kept, so one of her new ones is within 150 s. With `control` they keep everything."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    if "control" not in sys.argv:
        [p.join(p, retain_seconds=10) for p in (ann, bob)]
    fleet.attach(ann), need(kept(ann, ann.send("welcome")), "the welcome is kept"), bob.ok("POST", "/sync?by=keepers"), sleep(35)  # the keepers' first catch-up ends
    net.cut("outage", fleet.keepers, [ann, bob])
    notice = ann.send("a notice")
    need(until(lambda: bob.has(notice), 15), "Bob has the notice"), need(until(lambda: not ann.status()["outbox"], 60), "it is confirmed")
    need("control" in sys.argv or until(lambda: not ann.has(notice) and not bob.has(notice), 40), "it has expired"), net.heal("outage")
    began = now()
    done = until(lambda: kept(ann, ann.send("more news")), 150)
    return done, f"after {now() - began:.0f} s a new message is kept: {done}"

launch(case, 330)
