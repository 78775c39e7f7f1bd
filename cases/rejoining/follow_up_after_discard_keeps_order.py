#!/usr/bin/env python3
"""Ann's question reaches Bob while Cy sleeps, so it is not yet confirmed. Bob sleeps. Ann discards the channel, joins it again beside Cy, and writes a follow-up. Then Bob wakes.
Right (docs/recovery.md: a node that has lost an unconfirmed message compares with every known member): the follow-up is refused until Bob has answered, and every log has the question first.
With `control` Ann waits for the question's confirmation before she discards the channel."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *


def case(net):
    ann, bob, cy = nodes = net.members(3)
    chatter(ann, 3, readers=nodes), [n.ok("POST", "/sync") for n in nodes]
    cy.ok("POST", "/v1/node/sleep"), sleep(1)
    question = ann.send("Lunch?")
    assert until(lambda: bob.has(question), 5), "Bob did not get the question"
    assert ann.state(question, 30 * ("control" in sys.argv)) == ("confirmed" if "control" in sys.argv else "saved"), "the question is in the wrong state"
    bob.ok("POST", "/v1/node/sleep"), ann.ok("DELETE", "?discard=true"), cy.ok("POST", "/v1/node/wake"), ann.join(cy)
    retry = lambda: ann.post("At noon", "follow-up")[1].get("id")
    early = until(retry, 25)
    early and until(lambda: cy.has(early), 10)
    bob.ok("POST", "/v1/node/wake")
    assert (second := until(retry, 60)) and until(lambda: all({question, second} <= set(n.ids()) for n in nodes), 60), "the logs did not become whole"
    texts = [[base64.b64decode(m["payload"]).decode() + " (late)" * bool(m.get("late")) for m in n.log()[3:]] for n in nodes]
    return all(t == ["Lunch?", "At noon"] for t in texts), f"Ann, Bob and Cy read {texts}; Ann's status has {len(ann.status().get('overtaken') or [])} overtaken"


launch(case)
