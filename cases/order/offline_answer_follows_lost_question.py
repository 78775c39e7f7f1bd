#!/usr/bin/env python3
"""An app reads a question, and its node stops. Damage destroys the question's whole record, so that not even its ID is left. The node starts with
nobody in reach, and the app answers.
Right: the answer follows its question, if need be once the asker has returned a minute later. With `linked` the asker stays in reach, and with `control` nothing is damaged."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(b, 3, readers=[a]), sleep(2)
    log = a.file("00000001.log")
    start = os.path.getsize(log)
    question = b.send("question")
    until(lambda: a.has(question), 10), sleep(2), a.kill()
    if "linked" not in sys.argv:
        b.kill()
    if "control" not in sys.argv:
        with open(log, "r+b") as f:
            f.seek(start), f.write(bytes(os.path.getsize(log) - start))
    a.start()
    def answer():
        status, reply = a.post("answer", "answer")
        return status == 200 and reply["id"]
    id = until(answer, 60, 0.2)
    if not id and "linked" not in sys.argv:
        b.start()
        id = until(answer, 60, 0.2)
    height = lambda id: int(id.split("-")[0])
    return bool(id) and height(id) > height(question), f"the question is {question[:8]}, and the answer {id[:8] if id else 'is still refused'}"

launch(case)
