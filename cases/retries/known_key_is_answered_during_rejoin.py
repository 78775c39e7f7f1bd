#!/usr/bin/env python3
"""Ann's send is confirmed. She leaves, joins again while Bob is offline, and retries that send with its key.
Right (C2, R2; recovery.md: while a node recovers "a retry under a key that it knows works", and after leaving it keeps its keys, so "retries still work"): she gets the first ID. With `control` Bob is online."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    bob, ann = net.members(2)
    invite, first = bob.invite(), ann.send("hello", "k1")
    assert ann.state(first, 20) == "confirmed"
    ann.ok("DELETE", "")
    assert until(lambda: not ann.ok("GET", "/v1/node")["leaving"], 30), "Ann kept her copy"
    "control" in sys.argv or bob.ok("POST", "/v1/node/sleep")
    status, reply = ann.join(invite).post("hello", "k1")
    return reply.get("id") == first, f"the retry got {status} {reply}"

launch(case, 90)
