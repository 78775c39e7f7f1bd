#!/usr/bin/env python3
"""A partition leaves Bob's phone with one keeper, and Ann with the other two, which keep her message. His app has been open for 45 s. 15 s later he syncs.
Right (docs/visits.md: `neighbours` means that a member which is up to date has answered): his Sync has the message, or fails, or says `nobody`.
With `control` Bob reaches all keepers. With `asleep` his app is not open before the Sync."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    bob, (lone, *others) = sleeper(ann), fleet.keepers
    assert kept(ann, ann.send("first"))
    "asleep" in sys.argv or bob.ok("POST", "/v1/node/wake")
    sleep(45), net.cut("partition", [lone] if "control" in sys.argv else [lone, bob], [ann, *others])
    assert kept(ann, id := ann.send("the party is off")), "two keepers did not go on"
    sleep(15), bob.ok("POST", "/v1/node/wake")
    began, status = now(), bob.call("POST", "/sync?wait=25", timeout=40)[0]
    basis, took, has = bob.local.headers.get("Skein-Synced-By"), now() - began, bob.has(id)
    return has or status != 204 or basis == "nobody", f"the Sync got {status} by {basis} in {took:.1f} s; the phone has the kept message: {has}; synced={bob.status()['synced']}"

launch(case)
