#!/usr/bin/env python3
"""Bob's message is kept, and Ann answers. Bob leaves, joins again from now, and retries the send under its key. He gets the first ID, and waits for that to be kept.
Right (docs/recovery.md: after joining again, retries still work; docs/visits.md): the wait says kept, as the keepers hold the message. With `control` he joins with the history."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *


def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    fleet.attach(ann), bob.ok("POST", "/sync?by=keepers", timeout=40)
    assert kept(bob, first := bob.send("pay 100", "order-1")), "the message was not kept"
    chatter(ann, 3, readers=[bob]), sleep(6), bob.ok("DELETE", "")
    assert until(lambda: not bob.ok("GET", "/v1/node").get("leaving"), 60), "Bob did not leave"
    bob.join(ann, from_now="control" not in sys.argv), bob.ok("POST", "/sync?by=keepers", timeout=40)
    assert until(lambda: not bob.status()["recovering"], 60) and bob.send("pay 100", "order-1") == first, "the retry did not return the first ID"
    began, (status, reply) = now(), bob.call("GET", f"/messages/{first}?wait=40&until=kept", timeout=50)
    return bool(reply.get("kept")), f"after {now() - began:.0f} s the wait gave {status}, with the state {reply.get('state')} and kept {bool(reply.get('kept'))}"


launch(case)
