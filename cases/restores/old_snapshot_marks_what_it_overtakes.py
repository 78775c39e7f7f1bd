#!/usr/bin/env python3
"""Ann's disk is copied. While Cy is off, Hal writes 600 lines, and after a pause of 10 s Ann writes three. Hal is switched off, and the copy is put back. She writes a follow-up, which Cy reads, and Hal returns.
Right (docs/recovery.md: a message from the same folder with an earlier date is marked): Ann and Cy get her three lines marked. With `control` Hal writes 300 lines."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *


def case(net):
    ann, cy, hal = nodes = net.members(3)
    chatter(ann, 3, readers=nodes), [n.ok("POST", "/sync") for n in nodes], sleep(3)
    ann.kill(), cy.kill(), shutil.copytree(ann.dir, ann.dir + ".snapshot"), ann.start()
    chatter(hal, 300 if "control" in sys.argv else 600, readers=[ann], rate=50)
    sleep(10)
    forgotten = [ann.send(f"pay {i}") for i in range(3)]
    assert until(lambda: hal.has(forgotten[-1]), 30), "Hal did not get the lines"
    ann.kill(), hal.kill(), shutil.rmtree(ann.dir), os.rename(ann.dir + ".snapshot", ann.dir)
    later = ann.start().send("cancel that")
    assert until(lambda cy=cy.start(): cy.has(later), 30), "the follow-up did not come"
    hal.start()
    assert until(lambda: all({*forgotten, later} <= set(n.ids()) for n in nodes), 120), "the logs did not become whole"
    orders = [[base64.b64decode(m["payload"]).decode() + " (late)" * bool(m.get("late")) for m in n.log() if m["id"] in (*forgotten, later)] for n in (ann, cy)]
    return all(o == ["cancel that"] + [f"pay {i} (late)" for i in range(3)] for o in orders), f"Ann has {orders[0]}, and Cy {orders[1]}; Ann lists {len(ann.status().get('overtaken') or [])} as overtaken"


launch(case, 300)
