#!/usr/bin/env python3
"""Ann is backed up. While Cy is off, Hal joins through her and writes 700 lines in 14 s. After a pause she answers. Hal is switched off, and Ann is restored. She writes a follow-up, which Cy reads, and Hal returns.
Right (docs/recovery.md: marked is "one that the same device wrote before the recovery, whatever the clocks say"): Ann and Cy get her answer marked. With `control` Hal writes 200 lines."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *


def case(net):
    ann, cy = pair = net.members(2)
    chatter(ann, 3, readers=pair), [n.ok("POST", "/sync") for n in pair], sleep(3)
    tar = backup(ann)
    cy.kill()
    hal = Node(net).start().join(ann)
    hal.ok("POST", "/sync")
    chatter(hal, 200 if "control" in sys.argv else 700, readers=[ann], rate=50), sleep(3)
    answer = ann.send("pay 5")
    assert until(lambda: hal.has(answer), 30), "Hal did not get the answer"
    ann.kill(), hal.kill(), cy.start(), restore(ann, tar, cy.channel)
    assert (later := until(lambda: ann.post("cancel that", "follow-up")[1].get("id"), 90)) and until(lambda: cy.has(later), 30), "the follow-up did not come"
    hal.start()
    assert until(lambda: all(n.has(answer) for n in pair), 120), "the logs did not become whole"
    orders = [[base64.b64decode(m["payload"]).decode() + " (late)" * bool(m.get("late")) for m in n.log() if m["id"] in (answer, later)] for n in pair]
    hals = [bool(m.get("late")) for m in cy.log() if m["author"] == hal.key]
    return all(o == ["cancel that", "pay 5 (late)"] for o in orders), f"Ann has {orders[0]}, and Cy {orders[1]}; Cy has {sum(hals)} of Hal's {len(hals)} lines marked"


launch(case, 300)
