#!/usr/bin/env python3
"""A phone writes 200 short messages while asleep. It then wakes for 2 s at a time, 2.5 s apart, on an uplink of 64 kbit/s at 10% loss.
Right (docs/waking.md, "Short wakes add up"): the outbox keeps shrinking, so that 14 wakes confirm at least 60 messages.
It has just joined, so it links to its keepers in each wake. With `control` it has had one quiet wake first, and only visits. args: up=MBIT wake=S gap=S each=N size=B loss=PERCENT runs=N killed=1"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from lim import *

def case(net):
    fleet, founder, total = Fleet(net), Node(net).start().create(), arg("each", 200)
    fleet.attach(founder), kept(founder, founder.send("hello"))
    ann = sleeper(founder)
    founder.kill()
    if CONTROL:
        wake(ann).ok("POST", "/sync?by=keepers"), kept(ann, ann.send("first")), sleep(1), asleep(ann)
    for i in range(total):
        ann.send(payload(f"m{i}", arg("size", 200)))
    sleep(2), net.loss(arg("loss", 10)), uplink(ann, arg("up", 0.064))
    up, done, links = sent_bytes(ann), [], []
    while len(done) < arg("runs", 14) and done[-1:] != [total]:
        wake(ann), sleep(arg("wake", 2.0))
        s = ann.status()
        ann.kill() if arg("killed", 0) else asleep(ann)
        done.append(total - s["outbox"]), links.append(sum(n.get("linked", True) for n in s["neighbours"]))
        sleep(arg("gap", 2.5)), arg("killed", 0) and ann.start()
    return done[-1] >= min(60, total), f"confirmed after each wake {done}; links {links}; {(sent_bytes(ann) - up) // 1000} KB up"

launch(case, 300)
