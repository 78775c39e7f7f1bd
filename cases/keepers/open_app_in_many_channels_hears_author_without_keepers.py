#!/usr/bin/env python3
"""Ann and Bob share 17 kept channels, and their apps have been open for 25 s. Then Ann's network stops passing packets to and from the
keepers. She and Bob still reach each other directly. She sends a message.
Right (docs/waking.md: a phone links if the keepers do not take its messages): Bob has it within 60 s.
With `control` they share 16 channels. With `introducer` the channels have one, which cannot reach the keepers either."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from mirrored import *

def case(net):
    fleet, host, ann, bob = Fleet(net), Node(net), Node(net).start(), Node(net).start()
    introducers = introducer(host) if "introducer" in sys.argv else []
    for _ in range(16 if "control" in sys.argv else 17):
        fleet.attach(ann.create(introducers=introducers)), bob.join(ann)
    for phone in ann, bob:
        phone.ok("POST", "/v1/node/sync?wait=60", timeout=70)
    sleep(3), [p.ok("POST", "/v1/node/sleep") for p in (ann, bob)], sleep(2), [p.ok("POST", "/v1/node/wake") for p in (ann, bob)], sleep(25)
    net.cut("keepers", [ann, host], fleet.keepers)
    began, id = now(), ann.send("can you hear me?")
    has = until(lambda: bob.has(id), 60, 0.5)
    return has, f"after {now() - began:.0f} s Bob has the message: {has}; it is {ann.state(id)}; Bob says synced={bob.status()['synced']} {bob.brief()}"

launch(case)
