#!/usr/bin/env python3
"""The keepers hold 100 KB, and have trimmed and forgotten the start of a channel of 27,000 messages. Bob has joined from now, is synced, and previews a page. The keeper of that page is then cut off from the other two.
Cy, who has been offline since the start, writes a question, which those two keep. Bob previews it, scrolls back from his earlier page, and answers the question.
In the control he does not scroll back.
Right (docs/previews.md: "Whatever the node sends afterwards follows all that was previewed"): no log has the answer before the question."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann), fleet.command("set", "--retain-bytes", "100KB")
    first = say(ann, 3)[-1]
    cy = sleeper(ann)
    for _ in range(9):
        bulk(ann, 3000, 20, conns=4), until(lambda: not ann.status()["outbox"], 90), sleep(1)
    chat(ann, 30), sleep(6)
    bob = sleeper(ann, from_now=True)
    say(ann, 1), wake(bob), pocket(ann, bob)
    if not until(lambda: all(bob.call("GET", f"/preview/{first}")[0] == 404 for _ in range(3)), 30, 1):
        raise RuntimeError("nothing was trimmed")
    scroll = "/preview?limit=10&wait=4&before=" + bob.ok("GET", "/preview?limit=5")["messages"][0]["position"]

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
    net.heal("members"), bob.ok("POST", "/v1/node/wake"), sleep(3), net.heal("apart"), ann.ok("POST", "/v1/node/wake")
    if not until(lambda: all({question, answer} <= set(n.ids()) for n in (ann, bob)), 60, 1):
        raise RuntimeError(f"the two messages did not arrive: {ann.brief()}; {bob.brief()}")
    logs = {name: [m for m in n.log() if m["id"] in (question, answer)] for name, n in (("Ann", ann), ("Bob", bob))}
    return all(log[0]["id"] == question for log in logs.values()), "; ".join(
        f"{name} has " + ", then ".join(base64.b64decode(m["payload"]).decode() + " (late)" * m.get("late", False) for m in log) for name, log in logs.items())


launch(case)
