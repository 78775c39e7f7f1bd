#!/usr/bin/env python3
"""As unknown_answer_is_refused_while_trimming, but every member that is online keeps little history, so none can tell the question's ID from one that it has trimmed.

Right: the send fails with unknown_answer, so no log has the answer above its question. control: only 300 messages pass meanwhile."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    other, phone = net.members(2)
    other.join(other, retain_bytes=100_000)
    laptop = Node(net).start().join(other, retain_bytes=100_000)
    linked([other, phone, laptop]), chatter(other, 3, readers=[phone, laptop]), phone.ok("POST", "/v1/node/sleep")
    question = phone.send("question")
    [t.join() for t in [net.spawn(chatter, other, 50 if "control" in sys.argv else 3000, 20, (), 100) for _ in range(6)]]
    laptop.ok("POST", "/sync?wait=30", timeout=40), sleep(3)
    status, reply = laptop.call("POST", f"/messages?answers={question}", b"answer")
    if status != 200:
        return status == 409, f"the send gave {status} {reply.get('code')}"
    until(lambda: other.state(reply["id"]) == "confirmed", 20), phone.ok("POST", "/v1/node/wake"), until(lambda: other.state(question) == "confirmed", 30)
    log = {m["id"]: (i, bool(m.get("late"))) for i, m in enumerate(other.log())}
    return False, f"the send gave 200; in the other member's log (place, late): answer {log.get(reply['id'])}, question {log.get(question)}"

launch(case)
