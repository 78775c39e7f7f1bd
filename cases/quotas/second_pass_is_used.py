#!/usr/bin/env python3
"""Ann attaches her channel again, with another account's pass. The call succeeds, and the operator then revokes the first account.
Right (docs/keepers.md): her next message is kept. With `control` the operator revokes first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann, control = Fleet(net), Node(net).start().create(), "control" in sys.argv
    fleet.attach(ann, "old"), kept(ann, ann.send("welcome"))
    control and fleet.command("revoke", "old"), fleet.attach(ann, "new"), sleep(2), control or fleet.command("revoke", "old")
    status, reply = ann.call("GET", f"/messages/{ann.send('hello')}?wait=10&until=kept")
    return bool(reply.get("kept")), f"the wait gave {status} {reply.get('error', '')}"

launch(case)
