#!/usr/bin/env python3
"""Ann writes 1 MB in messages of 2 KB while Bob sleeps. On a downlink of 0.5 Mbit/s his app is then started, syncs for up to 3 s, and is ended, up to thirty times.
Right (docs/visits.md): short wakes add up, so he gets all. With `warm` his app only sleeps. With `control` his line is fast."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    fleet.attach(ann), kept(ann, ann.send("welcome")), bob.ok("POST", "/sync?by=keepers"), sleep(3), bob.ok("POST", "/v1/node/sleep")
    ann.ok("POST", "/v1/node/sleep"), ann.ok("POST", "/v1/node/wake")
    if not kept(ann, last := [ann.send(payload(f"page{i}", 2000)) for i in range(500)][-1]):
        raise RuntimeError("the messages were not kept")
    ann.ok("POST", "/v1/node/sleep")
    if "control" not in sys.argv:
        sh(*f"tc qdisc add dev v{bob.n} root tbf rate 500kbit burst 8k latency 200ms".split())
    bob.flags, counts = ("--asleep",), []
    while len(counts) < 30 and not bob.has(last):
        "warm" in sys.argv or (bob.kill(), bob.start())
        bob.ok("POST", "/v1/node/wake"), bob.call("POST", "/sync?wait=3"), bob.ok("POST", "/v1/node/sleep"), sleep(1), counts.append(len(bob.ids()))
    return bob.has(last), f"after each wake Bob had so many of 501 messages: {counts}"

launch(case)
