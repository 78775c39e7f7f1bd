#!/usr/bin/env python3
"""This is restores/slow_clock_hides_no_late_mark, but Ann leaves and joins again after her backup (unless `once`), and her old phone is ten minutes fast.
Right (docs/promises.md): Cy gets her forgotten answer marked. With `control` her clock is right."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *
from clock import shift_clock


def case(net):
    control = "control" in sys.argv
    ann, cy = pair = net.members(2)
    chatter(ann, 3, readers=pair), [n.ok("POST", "/sync") for n in pair], sleep(3)
    tar = backup(ann)
    if "once" not in sys.argv:
        ann.ok("DELETE", "", timeout=60), until(lambda: ann.call("GET", "")[0] == 404, 30), ann.join(cy)
        assert until(lambda: ann.has(cy.ids()[-1]) and not ann.status().get("recovering"), 60), "she is still recovering"
    cy.kill(), control or shift_clock(ann.proc, 600)
    hal = Node(net).start().join(ann)
    hal.ok("POST", "/sync")
    question = hal.send("shall I pay?")
    assert until(lambda: ann.has(question), 30), "Ann did not get the question"
    answer = ann.send("pay 5")
    assert until(lambda: hal.has(answer), 30), "Hal did not get the answer"
    ann.kill(), hal.kill(), cy.start(), restore(ann, tar, cy.channel)
    assert (later := until(lambda: ann.post("cancel that", "follow-up")[1].get("id"), 90)) and until(lambda: cy.has(later), 30), "the follow-up did not come"
    hal.start()
    assert until(lambda: all(n.has(answer) for n in pair), 120), "the logs did not become whole"
    marked = {m["id"] for m in cy.log() if m.get("late")}
    right = answer in marked and later not in marked
    return right, f"Cy has the answer marked: {answer in marked}, and the question: {question in marked}; Ann lists {ann.status().get('overtaken')}"


launch(case, 400)
