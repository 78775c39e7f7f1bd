#!/usr/bin/env python3
"""Phones behind NAT use an introducer with a DNS name. One leaves its only channel, reads its node's status, and joins another with the same introducer.
Right (network.md: each member looks a name up for itself; an invite works while any address in it answers): it gets that channel's message within 90 s.
With `control` it does not read the status in between."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    names(net, {"meet.test": [Host(net, "v4").introduce().ip4]})
    ann, bob, phone = (Host(net, Home(net)).start() for _ in range(3))
    phone.join(ann.create(introducers=["meet.test:7400"]))
    linked([ann, phone])
    id = bob.create(introducers=["meet.test:7400"]).send("welcome")
    phone.ok("DELETE", "")
    if not until(lambda: not glob.glob(os.path.join(phone.dir, "log", phone.channel)), 20):
        raise RuntimeError("the phone did not leave")
    sleep(1)
    if "control" not in sys.argv:
        phone.ok("GET", "/v1/node")
    phone.join(bob)
    began = now()
    ok = until(lambda: phone.has(id), 90, 0.5)
    return ok, f"after {now() - began:.0f} s: {phone.brief()} introducers={phone.status()['introducers']}"

launch(case)
