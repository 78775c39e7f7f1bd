#!/usr/bin/env python3
"""A member that joined from now sends under a key, others write on, and it leaves and joins again, from now as before. The app retries the key.
Right: one message. With `control` it joins again with the history."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b, c = net.members(3)
    d = Node(net).start().join(a, from_now=True)
    linked([a, b, c, d])
    assert d.state(first := d.send("pay invoice 7", "invoice-7"), wait=30) == "confirmed"
    chatter(a, 5, readers=[b, c, d], rate=5)
    d.ok("DELETE", "")
    assert until(lambda: not d.ok("GET", "/v1/node")["leaving"], 40)
    d.join(a, from_now=sys.argv[-1] != "control")
    status, reply = until(lambda: (r := d.post("pay invoice 7", "invoice-7"))[0] == 200 and r, 90)
    until(lambda: b.has(reply["id"]), 40)
    count = sum(base64.b64decode(m["payload"]) == b"pay invoice 7" for m in b.log())
    return count == 1 and reply["id"] == first, f"the retry returned {'the same' if reply['id'] == first else 'another'} ID; another member has the text {count} times"

launch(case)
