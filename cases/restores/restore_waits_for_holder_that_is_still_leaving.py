#!/usr/bin/env python3
"""Ann is backed up. While Cy sleeps, she sends photos and a question, which Bob confirms. Her phone is lost. Cy wakes on a thin line, and Bob leaves the channel. Three seconds later his phone sleeps,
with the handover unfinished. Ann is restored, and writes a follow-up as soon as she may. Bob wakes after a minute and a half.
Right (docs/recovery.md: a restored node compares with every known member, since any may be the only holder): every log has the question first. With `control` Bob does not leave."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *
from feeds import thin


def case(net):
    ann, bob, cy = nodes = net.members(3)
    chatter(ann, 3, readers=nodes), [n.ok("POST", "/sync") for n in nodes], sleep(3)
    tar = backup(ann)
    cy.ok("POST", "/v1/node/sleep"), [ann.send(payload(f"photo{i}", 60_000)) for i in range(30)]
    assert ann.state(question := ann.send("Lunch?"), 60) == "confirmed", "the question was not confirmed"
    ann.kill(), thin(cy, 0.25), cy.ok("POST", "/v1/node/wake")
    assert until(lambda: cy.status()["neighbours"], 20), "Cy did not link"
    "control" in sys.argv or bob.ok("DELETE", "")
    sleep(3), bob.ok("POST", "/v1/node/sleep"), sleep(1), cy.kill(), thin(cy, 100), cy.start()
    assert not cy.has(question), "the handover has ended"
    restore(ann, tar, cy.channel)
    retry = lambda: ann.post("At noon", "follow-up")[1].get("id")
    early = until(retry, 80, 1)
    early and until(lambda: cy.has(early), 10)
    bob.ok("POST", "/v1/node/wake")
    assert (second := until(retry, 60, 1)) and until(lambda: all({question, second} <= set(n.ids()) for n in (ann, cy)), 60), "the logs did not become whole"
    texts = [[base64.b64decode(m["payload"]).decode() + " (late)" * bool(m.get("late")) for m in n.log() if m["id"] in (question, second)] for n in (ann, cy)]
    return all(t == ["Lunch?", "At noon"] for t in texts), f"Ann and Cy read {texts}"


launch(case)
