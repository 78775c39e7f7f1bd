#!/usr/bin/env python3
"""Bob and Dan return while Cat, who alone holds what they have missed, is offline. Ann, who keeps only 100 KB, asks a question, which waits behind the missing history.
Bob's app lists the waiting messages with their texts, as the chat page does, and he replies. Then Cat returns. With `control` she returns before he reads and replies.
Right (docs/promises.md): if an author could have read A before sending B, no log has A after B, unless A is marked late. The node may also withhold the text, or refuse the send."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *


def case(net: Net) -> tuple[bool, str]:
    ann, bob, cat, dan = net.members(4)
    ann.join(ann, retain_bytes=100_000), sleep(3)
    bob.kill(), dan.kill(), chatter(ann, 300, 2000, [cat], rate=100)
    if not until(lambda: ann.status()["floor"] and not ann.status()["outbox"], 30):
        raise RuntimeError("Ann has not trimmed")
    cat.kill(), bob.start(), dan.start()
    question = ann.send("Noodles?")
    if not until(lambda: bob.status()["missing"], 100, 1):
        raise RuntimeError(f"nothing is missing: {bob.brief()}")
    if "control" in sys.argv:
        cat.start(), until(lambda: bob.has(question), 60, 1)
    shown = bob.ok("GET", "/blocked?limit=100")["messages"] + bob.log()
    if not any(m["id"] == question for m in shown):
        raise RuntimeError(f"the question is not listed: {bob.brief()}")
    if not any(base64.b64decode(m["payload"]) == b"Noodles?" for m in shown):
        return True, "the node withholds the waiting question's text"
    status, reply = bob.post("Yes, noodles!")
    if status != 200:
        return True, f"the reply was refused with {reply}"
    sleep(3), cat.proc.poll() is None or cat.start()
    names = {question: "question", reply["id"]: "reply"}
    if not until(lambda: all(names.keys() <= set(n.ids()) for n in (bob, dan)), 60, 1):
        raise RuntimeError(f"the history did not return: {bob.brief()}; {dan.brief()}")
    orders = [[names[m["id"]] + " (late)" * m.get("late", False) for m in n.log() if m["id"] in names] for n in (bob, dan)]
    return ["reply", "question"] not in orders, f"Bob read the question and then replied; his log has {orders[0]}, and Dan's {orders[1]}"


launch(case)
