#!/usr/bin/env python3
"""A user has a phone and a laptop. The phone writes a question while it is asleep. The laptop keeps little history, and the channel goes on.
The app has the question's ID from the phone, and answers it on the laptop, which has never had it.

Right: the send fails with unknown_answer (O3), so no log has the answer above its question. control: only 300 messages pass meanwhile."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    keeper, phone = net.members(2)
    laptop = Node(net).start().join(keeper, retain_bytes=100_000)
    linked([keeper, phone, laptop]), chatter(keeper, 3, readers=[phone, laptop]), phone.ok("POST", "/v1/node/sleep")
    question = phone.send("question")
    [t.join() for t in [net.spawn(chatter, keeper, 50 if "control" in sys.argv else 3000, 20, (), 100) for _ in range(6)]]
    laptop.ok("POST", "/sync?wait=30", timeout=40), sleep(3)
    status, reply = laptop.call("POST", f"/messages?answers={question}", b"answer")
    if status != 200:
        return status == 409, f"the send gave {status} {reply.get('code')}"
    until(lambda: keeper.state(reply["id"]) == "confirmed", 20), phone.ok("POST", "/v1/node/wake"), until(lambda: keeper.state(question) == "confirmed", 30)
    log = {m["id"]: (i, bool(m.get("late"))) for i, m in enumerate(keeper.log())}
    return False, f"the send gave 200; in the keeper's log (place, late): answer {log.get(reply['id'])}, question {log.get(question)}"

launch(case)
