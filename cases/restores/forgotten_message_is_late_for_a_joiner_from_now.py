#!/usr/bin/env python3
"""Ann writes 12 lines that only Hal gets, is restored, and writes again. Dee then joins from now, and reads a further line of Ann. Hal returns.
Right (docs/promises.md: no log has A after B, unless A is marked Late): Dee gets the 12 lines marked, or not at all.
With `control` Dee joins with the history."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *


def case(net):
    control = "control" in sys.argv
    ann, cy = pair = net.members(2)
    chatter(ann, 3, readers=pair), [n.ok("POST", "/sync") for n in pair], sleep(3)
    tar = backup(ann)
    cy.kill()
    hal = Node(net).start().join(ann)
    forgotten = [ann.send(f"pay {i}") for i in range(12) if not sleep(0.2)]
    assert until(lambda: hal.has(forgotten[-1]), 30), "Hal did not get the lines"
    ann.kill(), hal.kill(), cy.start(), restore(ann, tar, cy.channel)
    assert (first := until(lambda: ann.post("hello from my new phone", "first")[1].get("id"), 90)) and until(lambda: cy.has(first), 30)
    ann.send("anyone?"), sleep(1), cy.send("yes"), sleep(8)
    dee = Node(net).start().join(cy, from_now=not control)
    dee.ok("POST", "/sync", timeout=40)
    later = ann.send("cancel all that")
    assert until(lambda: dee.has(later), 30), "Dee did not get the follow-up"
    hal.start()
    assert until(lambda: cy.has(forgotten[-1]), 120), "the forgotten lines did not come back"
    until(lambda: dee.has(forgotten[-1]), 40)
    unmarked = [sum(m.get("id") in forgotten and not m.get("late") for m in n.log()) for n in (cy, dee)]
    return not any(unmarked), f"after the follow-up, Cy and Dee have {unmarked} of Ann's 12 earlier lines with no mark"


launch(case, 400)
