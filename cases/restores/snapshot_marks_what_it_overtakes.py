#!/usr/bin/env python3
"""Ann's disk is copied. While Cy is off she writes three lines, which only Hal gets. Hal is switched off, and the copy is put back. She writes a follow-up at once,
with no key, and Cy reads it. Cy is killed and starts again, and Hal returns.
Right (docs/promises.md: no log has A after B, unless A is marked Late): Ann and Cy get the three lines marked, and nothing else is marked.
With `control` her disk stays as it is, and nothing is marked."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *


def case(net):
    control = "control" in sys.argv
    ann, cy, hal = nodes = net.members(3)
    chatter(ann, 3, readers=nodes), [n.ok("POST", "/sync") for n in nodes], sleep(3)
    ann.kill(), cy.kill(), shutil.copytree(ann.dir, ann.dir + ".snapshot"), ann.start()
    forgotten = [ann.send(f"pay {i}") for i in range(3)]
    assert until(lambda: hal.has(forgotten[-1]), 30), "Hal did not get the lines"
    ann.kill(), hal.kill()
    if not control:
        shutil.rmtree(ann.dir), os.rename(ann.dir + ".snapshot", ann.dir)
    later = ann.start().send("cancel that")
    assert until(lambda cy=cy.start(): cy.has(later), 30), "the follow-up did not come"
    cy.kill(), cy.start(), hal.start()
    assert until(lambda: all({*forgotten, later} <= set(n.ids()) for n in nodes), 120), "the logs did not become whole"
    marked = [[m["id"] for m in n.log() if m.get("late")] for n in nodes]
    want = [] if control else forgotten
    return marked == [want, want, []], f"Ann, Cy and Hal have {[len(ids) for ids in marked]} marked messages"


launch(case, 300)
