#!/usr/bin/env python3
"""Ann mutes a member that has written 3,000 posts, which makes a record of 60 KB. She then sends a short message, and it is kept. Bob has all the earlier posts, and 128 kbit/s with no loss.
He wakes 25 times, syncs for up to 3 s, and sleeps. Right (W11; docs/visits.md: short wakes add up): he learns of the mute, and a Sync succeeds.
With `control` Ann has written those posts, so the record is short."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *
from bulk import got_bytes, history

def case(net):
    fleet, (ann, bob, cat) = Fleet(net), club(net, 3)
    fleet.attach(ann), history([ann if CONTROL else cat], 3000, 10), sleep(2)
    ann.ok("POST", "/sync"), kept(ann, ann.send("welcome")), bob.ok("POST", "/sync?by=keepers"), sleep(2), bob.ok("POST", "/v1/node/sleep")
    assert set_role(ann, cat, "reader") == 204
    assert kept(ann, id := ann.send("the meeting is off"))
    ann.ok("POST", "/v1/node/sleep"), cat.ok("POST", "/v1/node/sleep")
    sh("tc", "qdisc", "add", "dev", f"v{bob.n}", *"root tbf rate 128kbit burst 4k latency 300ms".split())
    before = got_bytes(bob)
    for wakes in range(1, 26):
        bob.ok("POST", "/v1/node/wake")
        reply = bob.call("POST", "/sync?wait=3")
        bob.ok("POST", "/v1/node/sleep"), sleep(1)
        if reply[0] == 204:
            break
    role = next(m["role"] for m in bob.ok("GET", "/members")["members"] if m["key"] == cat.key)
    return bob.has(id) and role == "reader" and reply[0] == 204, f"after {wakes} wakes and {(got_bytes(bob) - before) // 1000} KB Bob has the message: {bob.has(id)}; he takes the muted member for a {role}; his last sync got {reply}"

launch(case, 175)
