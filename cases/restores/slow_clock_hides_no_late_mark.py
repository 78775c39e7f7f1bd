#!/usr/bin/env python3
"""Ann is backed up. While Cy is off, Hal joins through her, asks a question, and takes her answer. Hal is switched off, and Ann is restored on a phone whose clock
is ten minutes behind. She writes a follow-up, which Cy reads, and Hal returns. Right (docs/promises.md): Cy gets her answer marked, and her status lists it.
With `control` her clock is right, and Hal's question is marked too."""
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
    cy.kill()
    hal = Node(net).start().join(ann)
    hal.ok("POST", "/sync")
    question = hal.send("shall I pay?")
    assert until(lambda: ann.has(question), 30), "Ann did not get the question"
    answer = ann.send("pay 5")
    assert until(lambda: hal.has(answer), 30), "Hal did not get the answer"
    ann.kill(), hal.kill(), cy.start(), restore(ann, tar, cy.channel), control or shift_clock(ann.proc, -600)
    assert (later := until(lambda: ann.post("cancel that", "follow-up")[1].get("id"), 90)) and until(lambda: cy.has(later), 30), "the follow-up did not come"
    hal.start()
    assert until(lambda: all(n.has(answer) for n in pair), 120), "the logs did not become whole"
    marked = {m["id"] for m in cy.log() if m.get("late")}
    right = {answer, question if control else answer} <= marked <= {answer, question} and ann.status().get("overtaken") == [answer]
    return right, f"Cy has the answer marked: {answer in marked}, and the question: {question in marked}; Ann lists {ann.status().get('overtaken')}"


launch(case, 400)
