#!/usr/bin/env python3
"""Ann keeps 30 days of a channel, and her node has a disk budget. Cy keeps everything. Bob joins from now with no signal. Cy writes 60 long messages, and Ann's budget
trims the first of them. Bob's signal comes back, and he meets Ann a few seconds before Cy.
Right (docs/promises.md, Exactly once): he gets all that was written after he joined, or what he goes without is reported in `skipped`.
With `control` Ann has the budget, but no age limit. With `lifted` a byte limit trims instead, which she then lifts."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    ann, cy, bob = (Node(net).start() for _ in range(3))
    age, lifted = 0 if "control" in sys.argv else 30 * 86400, "lifted" in sys.argv
    ann.create(retain_seconds=age, retain_bytes=lifted << 20), lifted or ann.ok("PUT", "/v1/node/disk-budget", {"bytes": 1 << 20})
    cy.join(ann), linked([ann, cy]), chatter(cy, 5, readers=[ann]), sleep(2), net.isolate("signal", bob)
    bob.join(ann, from_now=True), sleep(3)
    ids = [(cy.send(payload(f"after{i}", 30000)), sleep(0.1))[0] for i in range(60)]
    if not until(lambda: ann.has(ids[-1]) and not ann.has(ids[5]), 30):
        raise RuntimeError("Ann trimmed nothing")
    lifted and ann.join(ann, retain_seconds=age, retain_bytes=0)
    net.cut("slow", [bob], [cy]), net.heal("signal"), until(lambda: bob.status()["neighbours"], 40), sleep(3), net.heal("slow")
    if not until(lambda: len(bob.status()["neighbours"]) == 2, 60):
        raise RuntimeError("Bob did not link to Cy")
    bob.ok("POST", "/sync?wait=60", timeout=70), until(lambda: set(ids) <= set(bob.ids()), 15)
    lacked, s = set(ids) - set(bob.ids()), bob.status()
    return not lacked or s["skipped"] > 0, f"after Sync Bob lacks {len(lacked)} of the 60 messages written after his join; Cy has {len(set(ids) & set(cy.ids()))}; synced={s['synced']} {bob.brief()}"

launch(case, 175)
