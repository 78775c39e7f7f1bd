#!/usr/bin/env python3
"""Ann sends one message of 60 KB and then a short one, and both are kept. Bob has 128 kbit/s, with no loss. He wakes 25 times, syncs for up to 3 s, and sleeps. With `up` it is Ann who has
that line and those wakes. Right (docs/visits.md: short wakes add up, and a catch-up on a thin line goes on where it stopped): the short message arrives. With `control` the 60 KB are 12 messages."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob), up = Fleet(net), net.members(2), "up" in sys.argv
    fleet.attach(ann), kept(ann, ann.send("welcome")), bob.ok("POST", "/sync?by=keepers"), sleep(2), bob.ok("POST", "/v1/node/sleep")
    phone, parts, thin = ann if up else bob, 12 if "control" in sys.argv else 1, "root tbf rate 128kbit burst 4k latency 300ms".split()
    phone.ok("POST", "/v1/node/sleep"), [(ann.send(payload("photo", 60000 // parts)), sleep(0.3)) for _ in range(parts)]
    id = ann.send("the meeting is off")
    if up:
        net.inside(ann.ns, lambda: sh("tc", "qdisc", "add", "dev", "eth0", *thin))
    else:
        kept(ann, id), ann.ok("POST", "/v1/node/sleep"), sh("tc", "qdisc", "add", "dev", f"v{bob.n}", *thin)
    for wakes in range(1, 26):
        phone.ok("POST", "/v1/node/wake")
        reply = phone.call("POST", "/sync?wait=3")
        phone.ok("POST", "/v1/node/sleep"), sleep(1)
        if ok := ann.state(id) == "confirmed" if up else bob.has(id):
            break
    return ok, f"after {wakes} wakes the short message is through: {ok}; the last sync got {reply}; {phone.brief()}"

launch(case)
