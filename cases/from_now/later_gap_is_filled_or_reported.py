#!/usr/bin/env python3
"""Cy keeps a year, and sleeps. Bob joins from now by her invite, with no signal. Ann, who keeps 200 KB, writes 60 messages of 10 KB. Dan keeps them all, and goes to sleep. Cy wakes and skips
what Ann has trimmed. Ann sleeps, Bob's signal returns, and he syncs with Cy. Then Dan and Ann wake.
Right (docs/promises.md, Exactly once): Bob gets all that was written after he joined, or what he goes without is reported in `skipped`. With `control` Dan stays until Cy has all."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    (ann, cy, dan), bob = net.members(3), Node(net).start()
    ann.join(ann, retain_bytes=200000), cy.join(cy, retain_seconds=365 * 86400), chatter(ann, 5, readers=[cy, dan]), sleep(2)
    invite = cy.invite()
    cy.ok("POST", "/v1/node/sleep"), net.isolate("signal", bob), bob.join(invite, from_now=True), sleep(2)
    ids = [(ann.send(payload(f"news{i}", 10000)), sleep(0.05))[0] for i in range(60)]
    if not until(lambda: dan.has(ids[-1]) and ann.status()["floor"] > 30, 40):
        raise RuntimeError("nothing was trimmed")
    "control" in sys.argv or dan.ok("POST", "/v1/node/sleep"), cy.ok("POST", "/v1/node/wake")
    if not until(lambda: cy.has(ids[-1]), 90, 0.5):
        raise RuntimeError("Cy did not catch up")
    [p.ok("POST", "/v1/node/sleep") for p in (ann, dan)], net.heal("signal"), bob.ok("POST", "/v1/node/sleep"), bob.ok("POST", "/v1/node/wake")
    first = bob.call("POST", "/sync?wait=20", timeout=30)[0]
    [p.ok("POST", "/v1/node/wake") for p in (ann, dan)], until(lambda: set(ids) <= set(bob.ids()), 40, 0.5)
    second, lacked, s = bob.call("POST", "/sync?wait=10")[0], set(ids) - set(bob.ids()), bob.status()
    return not lacked or s["skipped"] > 0, f"Bob's syncs got {first} and {second}, and he lacks {len(lacked)} of the 60 messages written after his join; Cy has skipped {cy.status()['skipped']}; synced={s['synced']} gaps={s['gaps']} {bob.brief()}"

launch(case)
