#!/usr/bin/env python3
"""An always-on member has attached a fleet. All three keepers lose their folders, and the operator accepts that. Its account is revoked for the next 70 s, and then restored.
Right (docs/keepers.md: the member that attached an open channel attaches it again by itself): within 75 s more its message is kept. With `control` the account is not revoked."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *

def case(net):
    fleet, ann, revokes = Fleet(net), Node(net).start().create(), "control" not in sys.argv
    fleet.attach(ann)
    assert kept(ann, ann.send("hello")), "the message was not kept"
    revokes and fleet.command("revoke", "app")
    for k in fleet.keepers:
        k.kill(), shutil.rmtree(k.dir)
    for k in fleet.keepers:
        fleet.start(k)
    sleep(8), fleet.command("accept-loss")
    id = ann.send("after the loss")
    sleep(70), revokes and fleet.command("revoke", "--undo", "app")
    by_itself = until(lambda: kept(ann, id), 75, 1)
    ann.ok("POST", "/v1/node/sleep"), sleep(1), ann.ok("POST", "/v1/node/wake")
    return by_itself, f"the message was kept by itself: {by_itself}; after a Sleep and a Wake: {until(lambda: kept(ann, id), 10, 1)}"

launch(case, 200)
