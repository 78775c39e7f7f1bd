#!/usr/bin/env python3
"""Bob has joined from now, and has 1 Mbit/s. His app starts, syncs for up to 3 s, sleeps and is ended. Cay, who slept through the 20 lines before his join, sends 12 photos of 60 KB as she wakes.
They are kept, and so is a line of Ann's after them. Right (B4, E4; docs/visits.md: short wakes add up, also if the app is ended between them): Bob gets all within 25 wakes.
With `control` Cay syncs before she sends."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, cay), bob = Fleet(net), net.members(2), Node(net).start()
    fleet.attach(ann), kept(ann, ann.send("welcome")), cay.ok("POST", "/sync?by=keepers"), sleep(2), cay.ok("POST", "/v1/node/sleep")
    assert kept(ann, [ann.send(f"line {i}") for i in range(20)][-1])
    sleep(2), bob.join(ann, from_now=True), bob.ok("POST", "/sync?by=keepers"), kept(ann, ann.send("hello Bob")), sleep(3), bob.ok("POST", "/v1/node/sleep"), bob.kill()
    if "control" in sys.argv:
        cay.ok("POST", "/v1/node/wake"), cay.ok("POST", "/sync?by=keepers")
    photos = [cay.send(payload(f"photo{i}", 60000)) for i in range(12)]
    cay.ok("POST", "/v1/node/wake")
    assert kept(cay, photos[-1]) and until(lambda: ann.has(photos[-1]), 10) and kept(ann, id := ann.send("the meeting is off"))
    sleep(2), ann.ok("POST", "/v1/node/sleep"), cay.ok("POST", "/v1/node/sleep")
    sh("tc", "qdisc", "add", "dev", f"v{bob.n}", *"root tbf rate 1mbit burst 8k latency 300ms".split())
    for wakes in range(1, 26):
        reply = bob.start().call("POST", "/sync?wait=3")
        bob.ok("POST", "/v1/node/sleep"), sleep(0.3)
        ids, status = bob.ids(), bob.brief()
        bob.proc.terminate(), bob.proc.wait(), sleep(0.7)
        if id in ids:
            break
    return id in ids, f"after {wakes} wakes Bob has {len(set(photos) & set(ids))} of 12 photos, and the line: {id in ids}; the last sync got {reply}; {status}"

launch(case, 170)
