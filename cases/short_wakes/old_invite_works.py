#!/usr/bin/env python3
"""The three keepers that an invite names are drained, and go on running. A phone joins by it, and is awake ten times for 2.5 s, in each of which it calls Sync.
Right (docs/keepers.md: an invite works as long as one of its three keepers runs; V2): it gets the kept message. With `control` none is drained."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    invite, id = ann.invite(), ann.send("hello")
    assert kept(ann, id)
    ann.kill()
    for _ in range(0 if "control" in sys.argv else 3):
        address = fleet.enrol(new := Node(net))
        fleet.start(new), fleet.command("add", address)
    for k in [] if "control" in sys.argv else fleet.keepers:
        fleet.command("drain", k.key)
    bob = Node(net).start().join(invite)
    for _ in range(10):
        bob.call("POST", "/sync?wait=2"), sleep(0.5), bob.ok("POST", "/v1/node/sleep"), sleep(1), bob.ok("POST", "/v1/node/wake")
    return bob.has(id), f"after ten wakes: {bob.brief()}"

launch(case)
