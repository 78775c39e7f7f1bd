#!/usr/bin/env python3
"""Ann and Cy run the fifth release, with an age limit, and their history has expired. Bob, on this release, joins from now and meets them at once. Ann then writes every second.
With `skipped` nobody trims: Ann has herself joined from now, and Cy, who has the history, is off.
Right: Bob reads her messages within 10 s and reports no gap, as on the fifth release. With `control` all run this release. Takes SKEIN OLD_SKEIN."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    bob, skipped = Node(net).start(), "skipped" in sys.argv
    if "control" not in sys.argv:
        net.binary = os.path.abspath(sys.argv[2])
    limit = {} if skipped else {"retain_seconds": 5}
    cy = Node(net).start().create(**limit)
    ann = Node(net).start().join(cy, **limit)
    linked([ann, cy]), chatter(cy, 30, readers=[ann], rate=20)
    if skipped:
        sleep(3), ann.kill()
        ann = Node(net).start().join(cy, from_now=True)
        ann.ok("POST", "/sync", timeout=40), chatter(cy, 3, readers=[ann]), cy.kill(), sleep(2)
    else:
        assert until(lambda: not ann.ids() and not cy.ids(), 20)
    bob.join(ann, from_now=True)
    sleep(1.5)
    began = now()
    until(lambda: (ann.send("after the join"), sleep(1), bob.ids())[2], 80)
    took = now() - began
    return took < 10 and not bob.status()["skipped"], f"Bob reads his first message after {took:.0f} s; {bob.brief()}"

launch(case, 150)
