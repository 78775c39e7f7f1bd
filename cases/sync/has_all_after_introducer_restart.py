#!/usr/bin/env python3
"""Ann and Bob are a channel's members, and sleep. Cy and Dee join through the introducer, have a message confirmed, and stay online. The introducer restarts.
Ann and Bob wake a second later, and sync. Their changed ranks tell them of the restart, for which a leaver waits.
Right (Y6, Z2; journal/who-else-is-there.md): a Sync that neighbours vouch for has the message. With `control` the introducer does not restart."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    introducer = Host(net, "v4").introduce()
    ann, bob, cy, dee = (Host(net, Home(net)).start() for _ in range(4))
    bob.join(ann.create(introducers=[introducer.at4])), linked([ann, bob]), chatter(ann, 1, readers=[ann, bob])
    invite = ann.invite()
    sleep(2), ann.ok("POST", "/v1/node/sleep"), bob.ok("POST", "/v1/node/sleep")
    cy.join(invite), dee.join(invite), linked([cy, dee])
    assert cy.state(id := cy.send("news"), 40) == "confirmed"
    sleep(30)
    if "control" not in sys.argv:
        introducer.kill(), introducer.introduce()
    sleep(1), ann.ok("POST", "/v1/node/wake"), bob.ok("POST", "/v1/node/wake")
    began, status = now(), ann.call("POST", "/sync?wait=30", timeout=40)[0]
    by, took, has = ann.local.headers.get("Skein-Synced-By"), now() - began, ann.has(id)
    return status != 204 or by == "nobody" or has, f"the sync got {status} by {by} after {took:.1f} s; Ann has the message: {has}"

launch(case, 120)
