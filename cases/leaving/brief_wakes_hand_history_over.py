#!/usr/bin/env python3
"""Ann's phone has one channel, with keepers. While it sleeps she writes a last message and leaves. From then on her app does as docs/visits.md says: it wakes, calls
node.Sync, and sleeps. The round trip is 100 ms, with no loss. With `other` she has a second channel, and her last words are 5 messages of 50 KB.
Right (docs/promises.md: Leave does not end resending; docs/visits.md: a Sync hands the keepers what they lack): after 20 visits Bob has them. With `control` she stays 3 s after each Sync."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from line import switch

def case(net):
    fleet, (ann, bob), other = Fleet(net), net.members(2), "other" in sys.argv
    fleet.attach(ann), kept(ann, ann.send("welcome")), bob.ok("POST", "/sync?by=keepers"), sleep(2)
    if other:
        fleet.attach(ann.create()), kept(ann, ann.send("note"))
    ann.channel = bob.channel
    [p.ok("POST", "/v1/node/sleep") for p in (ann, bob)], switch(net, [*fleet.keepers, ann, bob])(0.1, 0)
    ids, syncs = [ann.send(payload("goodbye", 50000 if other else 20)) for _ in range(5 if other else 1)], collections.Counter()
    ann.ok("DELETE", "")
    for _ in range(20):
        ann.ok("POST", "/v1/node/wake")
        syncs[ann.call("POST", "/v1/node/sync?wait=10")[0]] += 1
        sleep(3 * ("control" in sys.argv)), ann.ok("POST", "/v1/node/sleep"), sleep(1)
    bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync?by=keepers")
    lacked = set(ids) - set(bob.ids())
    return not lacked, f"her syncs got {dict(syncs)}; Bob lacks {len(lacked)} of her {len(ids)} messages; leaving: {ann.ok('GET', '/v1/node')['leaving']}"

launch(case)
