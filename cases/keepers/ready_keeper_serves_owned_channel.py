#!/usr/bin/env python3
"""Two keepers fail together, and one is back after 6 s. The third has run throughout, hears it, and says ready. Bob wakes in an owned channel, and syncs while Ann sleeps.
Right (K2: Sync asks neighbours; CHANGELOG: only a keeper that hears no sibling withholds): he gets the kept message, which both running keepers hold. With `control` the channel has no owner."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need, statuses

control = "control" in sys.argv

def seats(fleet):
    return [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "behind", "disk_error") if s.get(k)} for s in statuses(fleet)]

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create(**({} if control else {"owner_key": "5a" * 32}))
    fleet.attach(ann), need(kept(ann, ann.send("welcome")), "kept")
    bob = Node(net).start().join(ann)
    bob.ok("POST", "/sync?by=keepers"), sleep(1), bob.ok("POST", "/v1/node/sleep")
    need(kept(ann, id := ann.send("the meeting is off")), "kept"), sleep(1), ann.ok("POST", "/v1/node/sleep")
    a, b, _ = fleet.keepers
    a.kill(), b.kill(), sleep(6), fleet.start(b), sleep(2), bob.ok("POST", "/v1/node/wake")
    status = bob.call("POST", "/sync?wait=25", timeout=40)[0]
    return bob.has(id), f"his sync got {status}; he has the message: {bob.has(id)}; the seats are {seats(fleet)}"

launch(case)
