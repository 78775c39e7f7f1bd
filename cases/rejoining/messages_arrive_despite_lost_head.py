#!/usr/bin/env python3
"""No fault. A and B keep messages for 3 s. Once all have expired A leaves, and then B. Later C joins with the same invite, and so does A, which writes.
Right: a send may be refused while A searches. Both stay and are linked, and neither has given anything up, so both logs get the messages of A. With `control` A is the second to leave."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b, c = (Node(net).start() for _ in range(3))
    a.create(retain_seconds=3), b.join(a, retain_seconds=3), linked([a, b])
    invite = a.invite()
    chatter(a, 30, readers=[b]), sleep(8)
    for n in (b, a) if "control" in sys.argv else (a, b):
        n.ok("DELETE", "")
        assert until(lambda: not n.ok("GET", "/v1/node")["leaving"], 30)
    c.join(invite), a.join(c), linked([a, c]), sleep(2)
    ids = [until(lambda: a.post(f"hello {i}", str(i))[1].get("id"), 60, 0.5) for i in range(3)]
    assert all(ids), "the sends were never taken"
    got = until(lambda: all(set(ids) <= set(n.ids()) for n in (a, c)), 120, 1)
    return got, f"A: {a.brief()}; C: {c.brief()}"

launch(case)
