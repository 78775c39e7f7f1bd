#!/usr/bin/env python3
"""Bob wakes, and syncs with the keepers. His line then drops long packets. Ann's long message and her short one are kept, and the short one comes to wait at Bob's.
Right (docs/promises.md): his status does not say synced once a message has waited 3 s for an earlier one. With `control` he has stayed awake."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    fleet.attach(ann), bob.ok("POST", "/sync?by=keepers"), sleep(5)
    if "control" not in sys.argv:
        bob.ok("POST", "/v1/node/sleep"), bob.ok("POST", "/v1/node/wake")
    bob.ok("POST", "/sync?by=keepers"), net.rule("narrow", f"ip daddr {bob.ip} ip length > 600")
    kept(ann, ann.send(payload("long", 3000))), kept(ann, ann.send("short"))
    if not until(lambda: bob.status()["parked"], 40):
        raise RuntimeError("nothing waits")
    sleep(5)
    claims = [sleep(1) or (s := bob.status())["synced"] and s["parked"] > 0 for _ in range(10)]
    return not any(claims), f"in {sum(claims)} of 10 looks Bob was synced while a message waited"

launch(case)
