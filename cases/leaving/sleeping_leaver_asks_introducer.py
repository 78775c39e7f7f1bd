#!/usr/bin/env python3
"""Ann is the last member of a channel with an introducer, and her node is asleep. Cy joins, registers with the introducer, and stays online. Ann leaves, and her node wakes.
With `pause` the channel is paused instead. With `start` her node is stopped, and she leaves just after its start. With `woken` she has been awake for 3 s, and Cy is off meanwhile.
Right (docs/protocol.md: a leaver deletes only once every member that an introducer names has all that it wants): Cy gets the history. With `control` she is awake for 3 s before she leaves."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    introducer, woken = Host(net, "v4").introduce(), "woken" in sys.argv
    ann, bob, cy = (Host(net, Home(net)).start() for _ in range(3))
    bob.join(ann.create(introducers=[introducer.at4])), linked([ann, bob])
    id, invite = ann.send("the door code is 4711"), ann.invite()
    leaving = lambda n: bool(n.ok("GET", "/v1/node")["leaving"])
    assert ann.state(id, 20) == "confirmed"
    bob.ok("DELETE", "")
    assert until(lambda: not leaving(bob), 20)
    sleep(2), ann.kill() if "start" in sys.argv else ann.ok("POST", "/pause" if "pause" in sys.argv else "/v1/node/sleep")
    sleep(2), cy.join(invite), sleep(4), woken and cy.kill(), "start" in sys.argv and ann.start()
    if woken or "control" in sys.argv:
        ann.ok("POST", "/v1/node/wake"), ann.ok("POST", "/resume"), sleep(3)
    ann.ok("DELETE", ""), ann.ok("POST", "/v1/node/wake"), sleep(3)
    waited = leaving(ann)
    woken and cy.start()
    got = until(lambda: cy.has(id), 30, 1)
    return got, f"Cy has the message: {got}; Ann still had her copy after 3 s: {waited}; Cy: {cy.brief()}"

launch(case, 120)
