#!/usr/bin/env python3
"""A channel fills its account's quota. Its app attaches it again with a pass that has no limit, and at once waits for its last message to be kept.
Right (docs/keepers.md): the message is kept. With `control` the app lets 5 s pass first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann, "small", "--bytes", "200000")
    for i in range(7):
        refusal = ann.call("GET", wait := f"/messages/{ann.send(payload(f'm{i}', 50000))}?wait=10&until=kept")
    if refusal[0] != 507:
        raise RuntimeError(f"the quota did not fill: {refusal[0]}")
    fleet.attach(ann, "large"), sleep(5 * ("control" in sys.argv))
    status, reply = ann.call("GET", wait)
    return bool(reply.get("kept")), f"the wait gave {status} {reply.get('error', '')}"

launch(case)
