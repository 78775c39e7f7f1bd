#!/usr/bin/env python3
"""The keepers hold 100 KB, and have trimmed and forgotten the start of a channel of 27,000 messages. Bob, who has slept since the start, previews a page, and writes a first message while still asleep. The keeper of that page is then cut off from the other two.
Cy, who has been offline since the start, writes a question, which those two keep. Bob previews it, scrolls back from his earlier page, and answers the question.
In the control he does not scroll back.
Right (docs/previews.md: "Whatever the node sends afterwards follows all that was previewed"): Ann, who at first reaches only Bob and the lone keeper, does not get the answer before the question."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann), fleet.command("set", "--retain-bytes", "100KB")
    first = say(ann, 3)[-1]
    bob, cy = sleeper(ann), sleeper(ann)
    for _ in range(9):
        bulk(ann, 3000, 20, conns=4), until(lambda: not ann.status()["outbox"], 90), sleep(1)
    chat(ann, 30), sleep(6)
    pocket(ann)
    if not until(lambda: all(bob.call("GET", f"/preview/{first}")[0] == 404 for _ in range(3)), 30, 1):
        raise RuntimeError("nothing was trimmed")
    scroll = "/preview?limit=10&wait=4&before=" + bob.ok("GET", "/preview?limit=5")["messages"][0]["position"]
    bob.send("first")

    def issued(keeper: Node) -> bool:
        net.cut("probe", [bob], [keeper])
        failed = bob.call("GET", scroll)[0] != 200
        net.heal("probe")
        return failed
    lone = next(k for k in fleet.keepers if issued(k))
    net.cut("apart", [lone], [cy, ann, *(k for k in fleet.keepers if k is not lone)]), net.cut("members", [bob], [ann, cy])
    question = cy.send("question")
    cy.ok("POST", "/v1/node/wake"), await_kept(cy, question), pocket(cy)
    bob.ok("GET", f"/preview/{question}")
    if not CONTROL and not until(lambda: bob.call("GET", scroll)[1].get("messages"), 20, 1):
        raise RuntimeError("Bob could not scroll back")
    answer = bob.ok("POST", f"/messages?answers={question}", b"answer")["id"]
    net.heal("members"), net.cut("apart", [lone, ann, bob], [cy, *(k for k in fleet.keepers if k is not lone)])
    bob.ok("POST", "/v1/node/wake"), ann.ok("POST", "/v1/node/wake"), until(lambda: ann.has(answer), 12, 0.5), net.heal("apart")
    if not until(lambda: {question, answer} <= set(ann.ids()), 60, 1):
        raise RuntimeError(f"the two messages did not arrive: {ann.brief()}")
    log = [m for m in ann.log() if m["id"] in (question, answer)]
    return log[0]["id"] == question, "Ann has " + ", then ".join(base64.b64decode(m["payload"]).decode() + " (late)" * m.get("late", False) for m in log)


launch(case)
