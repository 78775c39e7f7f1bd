#!/usr/bin/env python3
"""Bob's line is fast, but has a round trip of 300 ms and loses 15%. The keepers have 2,000 messages of 2 KB for him. He wakes for 3 s at a time, and syncs.
Right (docs/visits.md: short wakes add up; bd7c819 takes about 6): he has all within 15 wakes. With `control` the round trip is 120 ms."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *
from far import far
import fleet

class Public(Host):
    def __init__(self, net):
        super().__init__(net, "v4", "--listen", ":7000")
        self.ip = self.ip4

def case(net):
    internet(net)
    fleet.Node, line = Public, far()
    keepers, ann, bob = fleet.Fleet(net), Public(net).start(), Public(net).start()
    keepers.attach(ann.create()), bob.join(ann).ok("POST", "/sync?by=keepers", timeout=40), sleep(3), bob.ok("POST", "/v1/node/sleep")
    [t.join() for t in [net.spawn(chatter, ann, 250, 2000) for _ in range(8)]]
    assert until(lambda id=ann.send("the end"): fleet.kept(ann, id), 60)
    ann.ok("POST", "/v1/node/sleep"), line(0.12 if "control" in sys.argv else 0.3, 0.15)
    got = []
    while len(got) < 15 and sum(got) < 2001:
        bob.ok("POST", "/v1/node/wake"), bob.call("POST", "/sync?wait=3"), bob.ok("POST", "/v1/node/sleep"), sleep(0.3)
        got.append(bob.status()["messages"] - sum(got))
    return sum(got) == 2001, f"Bob has {sum(got)} of 2001 after {len(got)} wakes, which brought {got}"

launch(case, 175)
