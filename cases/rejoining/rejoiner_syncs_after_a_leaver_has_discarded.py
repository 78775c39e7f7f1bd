#!/usr/bin/env python3
"""While Cy and Dan sleep, Ann sends a photo that only Bob gets, and leaves. Cy wakes. Bob begins to leave on a line that loses large packets, and then discards the channel,
so the photo is gone for good. Cy restarts. He and Dan chat, sync and miss nothing. Dan then leaves, and joins again. With `restore` he is backed up and restored instead.
Right (docs/recovery.md: a node waits for what it has sent or read, and for what a leaver has yet to hand on): Bob has nothing left to hand on, and Dan never had the photo.
So within 80 s Dan can send and sync with no give-up. With `control` Bob discards without having begun to leave."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *


def case(net):
    ann, bob, cy, dan = nodes = net.members(4)
    chatter(ann, 3, readers=nodes), [n.ok("POST", "/sync") for n in nodes], sleep(2)
    [n.ok("POST", "/v1/node/sleep") for n in (cy, dan)]
    assert ann.state(ann.send(payload("photo", 60000)), 40) == "confirmed", "the photo was not confirmed"
    leave = lambda n: (n.ok("DELETE", ""), until(lambda: not n.ok("GET", "/v1/node")["leaving"], 30))[1]
    assert leave(ann), "Ann did not leave"
    net.rule("loss", f"ip saddr {bob.ip} udp length > 500"), cy.ok("POST", "/v1/node/wake")
    assert until(lambda: cy.status()["neighbours"], 20), "Cy did not link"
    if "control" not in sys.argv:
        bob.ok("DELETE", ""), sleep(3)
    bob.ok("DELETE", "?discard=true"), sleep(1), net.heal("loss")
    cy.kill(), cy.start(), dan.ok("POST", "/v1/node/wake"), sleep(5), chatter(dan, 3, readers=[cy, dan])
    assert all(n.call("POST", "/sync?wait=30", timeout=50)[0] == 204 for n in (cy, dan)), "Cy and Dan did not sync"
    cy.ok("POST", "/give-up")
    if "restore" in sys.argv:
        tar = backup(dan)
        dan.kill(), restore(dan, tar, cy.channel)
    else:
        assert leave(dan), "Dan did not leave"
        dan.join(cy)
    tries = lambda: (dan.post("I am back", "back")[0], dan.call("POST", "/sync?wait=3")[0])
    right = until(lambda: tries() == (200, 204), 80, 1)
    return right, f"Dan's send and Sync get {tries()}; he reports {len(dan.status()['missing'])} missing, and Cy {len(cy.status()['missing'])}"


launch(case)
