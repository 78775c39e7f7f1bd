#!/usr/bin/env python3
"""Ann is the last member of a channel with an introducer, and her node is asleep. Cy joins, registers with the introducer, and stays online.
Ann wakes with no network, and leaves. Her network is back 8 s later. With `nap` she sleeps again after 1 s, and wakes with a network 7 s later.
Right (S9; docs/protocol.md: a leaver waits for every member that an introducer names, and no timer ends the wait): Cy gets the history. With `control` her network is back after 2 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    introducer, nap, control = Host(net, "v4").introduce(), "nap" in sys.argv, "control" in sys.argv
    ann, bob, cy = (Host(net, Home(net)).start() for _ in range(3))
    bob.join(ann.create(introducers=[introducer.at4])), linked([ann, bob])
    id, invite = ann.send("the door code is 4711"), ann.invite()
    leaving = lambda n: bool(n.ok("GET", "/v1/node")["leaving"])
    assert ann.state(id, 20) == "confirmed"
    bob.ok("DELETE", "")
    assert until(lambda: not leaving(bob), 20)
    sleep(2), ann.ok("POST", "/v1/node/sleep"), sleep(2), cy.join(invite), sleep(4)
    drop(f"ip saddr {ann.ip4}", f"ip daddr {ann.ip4}")
    ann.ok("DELETE", ""), ann.ok("POST", "/v1/node/wake"), sleep(1)
    nap and ann.ok("POST", "/v1/node/sleep"), sleep(1 if control else 7)
    waited = leaving(ann)
    drop(), ann.ok("POST", "/v1/node/wake")
    got = until(lambda: cy.has(id), 25, 1)
    return got, f"Cy has the message: {got}; Ann still had her copy when the network was back: {waited}, and now: {leaving(ann)}; Cy: {cy.brief()}"

launch(case, 120)
