#!/usr/bin/env python3
"""Ann is the last member of a channel with an introducer. Her phone freezes the app, which does not call Sleep (with `offline` it only has no network).
Cy joins, registers with the introducer, and stays online. 40 s later Ann is back, and leaves at once. With `later` Cy is off by then, and she leaves after 5 s.
Right (S9, L4; docs/protocol.md: a leaver deletes only once every member that an introducer names has all that it wants): Cy gets the history.
With `control` her app calls Sleep before and Wake after."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    introducer, later, control = Host(net, "v4").introduce(), "later" in sys.argv, "control" in sys.argv
    ann, bob, cy = (Host(net, Home(net)).start() for _ in range(3))
    bob.join(ann.create(introducers=[introducer.at4])), linked([ann, bob])
    id, invite = ann.send("the door code is 4711"), ann.invite()
    leaving = lambda n: bool(n.ok("GET", "/v1/node")["leaving"])
    assert ann.state(id, 20) == "confirmed"
    bob.ok("DELETE", "")
    assert until(lambda: not leaving(bob), 20)
    sleep(20), control and ann.ok("POST", "/v1/node/sleep")
    "reachable" in sys.argv or drop(f"ip saddr {ann.ip4}", f"ip daddr {ann.ip4}")
    "offline" in sys.argv or ann.proc.send_signal(signal.SIGSTOP)
    cy.join(invite), sleep(40), later and cy.kill()
    drop(), ann.proc.send_signal(signal.SIGCONT), control and ann.ok("POST", "/v1/node/wake"), sleep(5 if later else 0)
    ann.ok("DELETE", ""), sleep(3)
    waited = leaving(ann)
    later and cy.start()
    got = until(lambda: cy.has(id), 25, 1)
    return got, f"Cy has the message: {got}; Ann still had her copy after 3 s: {waited}; Cy: {cy.brief()}"

launch(case, 150)
