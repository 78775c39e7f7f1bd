#!/usr/bin/env python3
"""While Cy and Dee are off, Ann joins and writes, and Bob confirms. Both are switched off. Cy and Dee start, and Cy is given the address that Bob had. Dee syncs.
Right (docs/visits.md: the basis is `nobody` unless keepers, an up-to-date member or all members have answered): Dee's Sync fails or says `nobody`. With `control` Cy keeps its address."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *


def case(net):
    bob, cy, dee = nodes = net.members(3)
    chatter(bob, 3, readers=nodes), [n.ok("POST", "/sync") for n in nodes], sleep(3)
    dee.proc.terminate(), dee.proc.wait()
    sleep(1), cy.proc.terminate(), cy.proc.wait()
    ann = Node(net).start().join(bob)
    assert ann.state(news := ann.send("news"), 30) == "confirmed", "the message was not confirmed"
    ann.kill(), bob.kill()
    if "control" not in sys.argv:
        bob.ip, cy.ip = cy.ip, bob.ip
        for n in (bob, cy):
            n.net.inside(n.ns, lambda: sh("ip", "-batch", "-", text=f"addr flush dev eth0\naddr add {n.ip}/24 dev eth0\n"))
    [net.inside(n.ns, lambda: sh("ip", "neigh", "flush", "all")) for n in nodes]
    cy.start(), dee.start()
    status = dee.call("POST", "/sync?wait=30", timeout=40)[0]
    by = dee.local.headers["Skein-Synced-By"]
    return status != 204 or by == "nobody" or dee.has(news), f"the Sync gave {status} by {by}, and Dee has the confirmed message: {dee.has(news)}"


launch(case)
