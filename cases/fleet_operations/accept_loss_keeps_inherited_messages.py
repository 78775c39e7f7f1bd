#!/usr/bin/env python3
"""Two keepers are down. The third confirms Ann's six messages, and is her heir when she leaves, so she deletes her copy. Bytes of the second go bad there.
The others return, and the operator runs `accept-loss`. Then Bob, who was off, syncs, and gives up whatever is reported missing.
Right (B7, B8, S9, M6; so does 027ec258): he gets the five whole, confirmed messages, and is told of the sixth. With `control` Ann is only off, and returns after `accept-loss`."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann, bob, control = Fleet(net), Node(net).start().create(), Node(net).start(), "control" in sys.argv
    a, b, c = fleet.keepers
    fleet.attach(ann), kept(ann, ann.send("hello")), bob.join(ann).ok("POST", "/sync?by=keepers"), sleep(1), bob.kill(), b.kill(), c.kill()
    ids = [(ann.send(payload(f"lone{i}", 2000)), sleep(0.7))[0] for i in range(6)]
    assert ann.state(ids[-1], 40) == "confirmed"
    if not control:
        ann.ok("DELETE", "")
        if not until(lambda: not ann.ok("GET", "/v1/node")["leaving"], 30):
            return True, "Ann keeps her copy"
    ann.kill(), a.proc.terminate(), a.proc.wait()
    a.channel = ann.channel
    damage(a.file("*.log"), "lone1", 4)
    for k in a, b, c:
        fleet.start(k)
    sleep(10), fleet.command("accept-loss"), sleep(5)
    for k in fleet.keepers * ("roll" in sys.argv):
        k.kill(), fleet.start(k), sleep(3)
    control and kept(ann.start(), ids[-1])
    status = bob.start().call("POST", "/sync?wait=5&by=keepers")[0]
    if until(lambda: bob.has(ids[-1]) or bob.status()["missing"], 65, 1):
        bob.call("POST", "/give-up"), sleep(5)
    lacks = len(set(ids) - {ids[1]} - set(bob.ids()))
    return not lacks, f"Bob's Sync by keepers got {status}, and he lacks {lacks} of the five whole messages: {bob.brief()} synced={bob.status()['synced']}"

launch(case, 178)
