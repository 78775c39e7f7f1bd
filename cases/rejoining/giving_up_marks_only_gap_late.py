#!/usr/bin/env python3
"""No fault. A and B write, A leaves, and then B, so the history is gone. Later C joins with the same invite, and so does A, which is told that its former
head is missing and gives it up. Both then write new messages.
Right: only a message that was given up or skipped is marked late, and C, which lacks nothing, can sync.
With `control` A is the second to leave."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    (a, b), c = net.members(2), Node(net).start()
    invite = a.invite()
    chatter(a, 300, readers=[b])
    for n in (b, a) if "control" in sys.argv else (a, b):
        n.ok("DELETE", "")
        assert until(lambda: not n.ok("GET", "/v1/node")["leaving"], 30)
    c.join(invite), a.join(c), linked([a, c])
    assert until(lambda: a.status()["missing"] or not a.status().get("recovering"), 70)
    a.ok("POST", "/give-up")
    for i in range(10):
        a.send(f"a {i}"), c.send(f"c {i}"), sleep(5)
    late, sync = sum(bool(m.get("late")) for m in a.log()), c.call("POST", "/sync?wait=10")[0]
    return not late and sync == 204, f"{late} of A's {len(a.log())} new messages are marked late; Sync at C gives {sync}; C: {c.brief()}"

launch(case)
