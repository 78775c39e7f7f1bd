#!/usr/bin/env python3
"""Ann alone holds 1,500 short messages, which two members wrote at 150 a second each. Bob and Dan have joined from now. The only routes are Ann - Bob - Dan - Cy, with no loss. Cy joins with all history.
Right (docs/protocol.md: the members on the way ferry the bundle and its ancestors): Cy has it all within 90 s. With `control` Cy can reach Ann."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    ann, other = net.members(2)
    count = int(os.environ.get("COUNT", 750))
    writer = net.spawn(chatter, other, 1 if "one" in sys.argv else count, 50, [ann], 150)
    chatter(ann, count, 50, [other], 150), writer.join(), sleep(2), other.ok("DELETE", ""), sleep(3)
    bob, dan, cy = (Node(net).start() for _ in range(3))
    if "control" not in sys.argv:
        net.cut("far", [ann], [dan, cy]), net.cut("near", [bob], [cy])
    bob.join(ann, from_now=True).ok("POST", "/sync", timeout=40), dan.join(bob, from_now=True).ok("POST", "/sync", timeout=40)
    chatter(ann, 1, readers=[bob, dan]), cy.join(dan)
    began, total = now(), ann.status()["messages"]
    whole = until(lambda: cy.status()["messages"] == total, 90, 1)
    return whole, f"after {now() - began:.0f} s, of {total} messages Cy has {cy.brief()}"

launch(case, 170)
