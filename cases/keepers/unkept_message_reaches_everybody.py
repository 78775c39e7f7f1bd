#!/usr/bin/env python3
"""While the keepers are down, Ann's message is confirmed by three phones. Her own is then lost. The keepers return, and the three and Bob each wake five times, in turn, to sync and stay for 2 s.
Right (docs/promises.md): a confirmed message reaches everybody, so Bob gets it. With `control` one of the three also writes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob, *holders) = Fleet(net), net.members(5)
    fleet.attach(ann), kept(ann, ann.send("welcome")), [p.ok("POST", "/sync?by=keepers") for p in (bob, *holders)], bob.ok("POST", "/v1/node/sleep")
    [k.kill() for k in fleet.keepers]
    if ann.state(id := ann.send("the meeting is off"), 40) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    ann.kill(), [p.ok("POST", "/v1/node/sleep") for p in holders], [fleet.start(k) for k in fleet.keepers], sleep(5)
    for p in [*holders, bob] * 5:
        p.ok("POST", "/v1/node/wake"), p.ok("POST", "/sync?by=keepers"), "control" in sys.argv and p is holders[0] and p.send("pity")
        sleep(2), p.ok("POST", "/v1/node/sleep")
    return bob.has(id), f"{sum(p.has(id) for p in holders)} phones that have synced with the keepers hold it; Bob does: {bob.has(id)}"

launch(case)
