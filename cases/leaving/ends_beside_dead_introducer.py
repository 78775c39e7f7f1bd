#!/usr/bin/env python3
"""Ann and Bob share a channel with two introducers, and wake together to sync. Cy joins while they sleep, and never meets them. One introducer dies.
Cy leaves the channel, which the other introducer hears. Ann and Bob go on waking, and give each Sync 5 s.
Right (Y6; docs/protocol.md): every member has answered and the running introducer names nobody else, so their Syncs succeed, and the last to leave deletes its copy. With `control` no introducer dies."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    introducers = [Host(net, "v4").introduce() for _ in range(2)]
    ann, bob, cy = (Host(net, Home(net)).start() for _ in range(3))
    bob.join(ann.create(introducers=[i.at4 for i in introducers])), linked([ann, bob]), chatter(ann, 1, readers=[ann, bob])
    invite, both = ann.invite(), lambda verb: [n.ok("POST", "/v1/node/" + verb) for n in (ann, bob)]
    leaving = lambda n: n.ok("GET", "/v1/node")["leaving"]
    def wake():
        both("wake")
        began, status = now(), ann.call("POST", "/sync?wait=5")[0]
        result = status, ann.local.headers.get("Skein-Synced-By"), round(now() - began, 1)
        sleep(0.5), both("sleep"), sleep(3)
        return result
    sleep(2), both("sleep"), cy.join(invite), sleep(2), cy.ok("POST", "/v1/node/sleep"), sleep(35)
    before = wake()
    "control" in sys.argv or introducers[0].kill()
    cy.ok("POST", "/v1/node/wake"), sleep(1), cy.ok("DELETE", "")
    assert until(lambda: not leaving(cy), 10), "Cy did not leave"
    sleep(20)
    after = [wake() for _ in range(5)]
    both("wake"), linked([ann, bob]), bob.ok("DELETE", ""), sleep(2), ann.ok("DELETE", ""), until(lambda: not leaving(ann), 20)
    return after[-1][0] == 204 and not leaving(ann), f"while Cy was a member: {before}; since it left: {after}; Ann is still leaving: {leaving(ann)}"

launch(case, 175)
