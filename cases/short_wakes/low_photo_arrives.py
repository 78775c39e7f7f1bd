#!/usr/bin/env python3
"""Bob has joined from now, has 128 kbit/s, and only wakes to sync for 3 s. Cay, who slept through the 20 lines before his join, then sends a photo of 60 KB as she wakes. It is kept, and so is
a line of Ann's after it. Right (B4, E4; docs/visits.md: a message that is too long for one wake travels in parts): Bob gets both within 25 wakes. With `control` Cay syncs before she sends."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, cay), bob = Fleet(net), net.members(2), Node(net).start()
    fleet.attach(ann), kept(ann, ann.send("welcome")), cay.ok("POST", "/sync?by=keepers"), sleep(2), cay.ok("POST", "/v1/node/sleep")
    assert kept(ann, [ann.send(f"line {i}") for i in range(20)][-1])
    sleep(2), bob.join(ann, from_now=True), bob.ok("POST", "/sync?by=keepers"), kept(ann, ann.send("hello Bob")), sleep(3), bob.ok("POST", "/v1/node/sleep")
    if "control" in sys.argv:
        cay.ok("POST", "/v1/node/wake"), cay.ok("POST", "/sync?by=keepers")
    photo = cay.send(payload("photo", 60000))
    cay.ok("POST", "/v1/node/wake")
    assert kept(cay, photo) and until(lambda: ann.has(photo), 10) and kept(ann, id := ann.send("the meeting is off"))
    sleep(2), ann.ok("POST", "/v1/node/sleep"), cay.ok("POST", "/v1/node/sleep")
    rate = next((a for a in sys.argv if a.endswith("kbit")), "128kbit")
    sh("tc", "qdisc", "add", "dev", f"v{bob.n}", *f"root tbf rate {rate} burst 4k latency 300ms".split())
    for wakes in range(1, 26):
        bob.ok("POST", "/v1/node/wake")
        reply = bob.call("POST", "/sync?wait=3")
        bob.ok("POST", "/v1/node/sleep"), sleep(1)
        if ok := bob.has(id):
            break
    return ok, f"after {wakes} wakes Bob has the photo: {bob.has(photo)}, the line: {ok}; the last sync got {reply}; {bob.brief()}"

launch(case, 170)
