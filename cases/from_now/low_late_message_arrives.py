#!/usr/bin/env python3
"""Bob joins from now. Cay, who slept through the 20 lines before that, then sends a photo and a line, of which only the line gets out. Ann and Bob give the photo up. While Bob sleeps, Cay returns and it is kept.
Right (E4: he goes without a message only if no connected member holds it): Bob, who wakes 15 times to sync, gets it late. With `control` Cay syncs before she sends."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, cay), bob = Fleet(net), net.members(2), Node(net).start()
    fleet.attach(ann), kept(ann, ann.send("welcome")), cay.ok("POST", "/sync?by=keepers"), sleep(2), cay.ok("POST", "/v1/node/sleep")
    assert kept(ann, [ann.send(f"line {i}") for i in range(20)][-1])
    sleep(2), bob.join(ann, from_now=True), bob.ok("POST", "/sync?by=keepers"), kept(ann, ann.send("hello Bob")), sleep(2)
    if "control" in sys.argv:
        cay.ok("POST", "/v1/node/wake"), cay.ok("POST", "/sync?by=keepers"), cay.ok("POST", "/v1/node/sleep")
    net.rule("long", f"ip saddr {cay.ip} udp length > 700")
    photo, _, line = cay.send(payload("photo", 30000)), sleep(0.5), cay.send("look at this")
    sleep(1), cay.kill(), cay.start()
    assert until(lambda: ann.status()["parked"] and bob.status()["parked"], 15), "the line did not get out"
    cay.ok("POST", "/v1/node/sleep"), net.heal("long")
    for n in ann, bob:
        assert until(lambda: n.status()["missing"] or n.status()["skipped"], 75), "nothing is missing"
        n.ok("POST", "/give-up")
    assert until(lambda: bob.has(line), 5)
    bob.ok("POST", "/v1/node/sleep"), cay.ok("POST", "/v1/node/wake")
    assert kept(cay, photo) and until(lambda: ann.has(photo), 30), "the photo did not spread"
    sleep(3), bob.ok("POST", "/v1/node/wake")
    synced = bob.call("POST", "/sync?by=keepers&wait=10")[0]
    for _ in range(15):
        sleep(1), bob.ok("POST", "/v1/node/sleep"), sleep(1), bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync?by=keepers&wait=10")
    got = bob.has(photo)
    return got, f"Bob's Sync got {synced}; he has the photo: {got}; {bob.brief()}"

launch(case, 178)
