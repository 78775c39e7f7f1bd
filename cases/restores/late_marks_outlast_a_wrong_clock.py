#!/usr/bin/env python3
"""Ann is restored with her clock a day ahead, and writes. She is restored again, with a right clock, and writes on, also after a restart.
Right (docs/promises.md: only a message that is out of order is marked Late): nothing is marked. With `control` her clock is always right."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *
from clock import shift_clock


def case(net):
    ann, cy = pair = net.members(2)
    chatter(ann, 3, readers=pair), [n.ok("POST", "/sync") for n in pair], sleep(3)
    tar = backup(ann)
    def write(text):
        assert (id := until(lambda: ann.post(text, text)[1].get("id"), 90)) and until(lambda: cy.has(id), 30), "a message did not come"
    ann.kill(), restore(ann, tar, cy.channel), "control" in sys.argv or shift_clock(ann.proc, 86400)
    write("back"), ann.kill(), restore(ann, tar, cy.channel)
    [write(f"new {i}") for i in range(5)]
    ann.kill(), ann.start(), write("after a restart")
    marked = [sum(bool(m.get("late")) for m in n.log()) for n in pair]
    return not any(marked), f"Ann and Cy have {marked} marked messages"


launch(case, 300)
