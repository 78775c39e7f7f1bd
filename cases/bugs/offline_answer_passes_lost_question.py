#!/usr/bin/env python3
"""An app reads a question, and its node stops. Damage destroys the question's whole record, so that not even its ID is left. The node starts with
nobody in reach, and the app answers.
Right: the answer is refused, or follows its question. With `linked` the asker stays in reach, and with `control` nothing is damaged."""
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
    for _ in range(100):
        status, reply = a.post("answer", "answer")
        if status == 200:
            height = lambda id: int(id.split("-")[0])
            return height(reply["id"]) > height(question), f"the question is {question[:8]}, and the answer {reply['id'][:8]}"
        sleep(0.2)
    return True, f"the answer is refused with {status}"

launch(case)
