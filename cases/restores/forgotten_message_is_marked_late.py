#!/usr/bin/env python3
"""Ann is backed up. While Cy is off, Hal joins through her, and takes three lines that nobody else gets. Hal is switched off, and Ann is restored.
She writes a follow-up as soon as she may, and Cy reads it. Cy is killed and starts again, and Hal returns.
Right (docs/promises.md: no log has A after B, unless A is marked Late): Ann and Cy get the three lines marked, and nothing else is marked.
With `control` Hal is back before she writes, and nothing is marked."""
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
    forgotten = [ann.send(f"pay {i}") for i in range(3)]
    assert until(lambda: hal.has(forgotten[-1]), 30), "Hal did not get the lines"
    ann.kill(), control or hal.kill(), cy.start(), restore(ann, tar, cy.channel)
    assert not control or until(lambda: ann.has(forgotten[-1]), 90), "Ann did not get her lines back"
    assert (later := until(lambda: ann.post("cancel that", "follow-up")[1].get("id"), 90)) and until(lambda: cy.has(later), 30), "the follow-up did not come"
    cy.kill(), cy.start(), control or hal.start()
    last = ann.send("thanks")
    assert until(lambda: all({*forgotten, last} <= set(n.ids()) for n in (ann, cy, hal)), 120), "the logs did not become whole"
    marked = [[m["id"] for m in n.log() if m.get("late")] for n in (ann, cy, hal)]
    want = [] if control else forgotten
    return marked == [want, want, []], f"Ann, Cy and Hal have {[len(ids) for ids in marked]} marked messages"


launch(case, 400)
