#!/usr/bin/env python3
"""The history of Ann and Cy has expired. Bob joins from now, and Ann writes within half a second of meeting him, and then every second.
Right (docs/promises.md, Exactly once): he reads that within 10 s, and reports no gap. With `control` she begins 1.5 s later."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    cy, bob = Node(net).start().create(retain_seconds=5), Node(net).start()
    ann = Node(net).start().join(cy, retain_seconds=5)
    linked([ann, cy]), chatter(cy, 30, readers=[ann], rate=20)
    assert until(lambda: not ann.ids() and not cy.ids(), 20)
    bob.join(ann, from_now=True), sleep(1.5 if "control" in sys.argv else 0.1)
    began = now()
    until(lambda: (ann.send("welcome"), sleep(1), bob.ids())[2], 80)
    took = now() - began
    return took < 10 and not bob.status()["skipped"], f"Bob reads his first message after {took:.0f} s; {bob.brief()}"

launch(case, 150)
