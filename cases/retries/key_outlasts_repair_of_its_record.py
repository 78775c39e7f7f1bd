#!/usr/bin/env python3
"""A member sends a keyed message, and later history seals its segment. While it is stopped, damage takes both files of the outbox and
one byte of that message's record. It starts, recovers, and mends the record from a neighbour. The app retries the key.
Right (a folder that loses both outbox files knows its keys again once their messages are in its log): the retry returns the first ID.
With `control` the record is not damaged."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    id = a.send("pay invoice 7", "invoice-7")
    assert a.state(id, wait=30) == "confirmed"
    chatter(b, 150, 60000, readers=[a]), sleep(2), a.file("00000001.idx")
    a.proc.terminate(), a.proc.wait()
    os.remove(a.file("outbox")), os.remove(a.file("spare"))
    if "control" not in sys.argv:
        damage(a.file("00000001.log"), "pay invoice 7")
    a.start()
    assert until(lambda: not a.status()["recovering"] and a.status()["synced"], 90) and a.has(id)
    status, reply = a.post("pay invoice 7", "invoice-7")
    assert until(lambda last=a.send("afterwards"): b.has(last), 40)
    count = sum(base64.b64decode(m["payload"]) == b"pay invoice 7" for m in b.log())
    return reply.get("id") == id and count == 1, f"the retry gave {status}; another member has the text {count} times"

launch(case)
