#!/usr/bin/env python3
"""Bob's phone sleeps. Ann, the moderator, cannot reach the keepers for a few seconds. She bans their fleet, with `keep`, and attaches another, where her next post is kept.
The outage ends, and she stays online. Bob writes, and for 90 s wakes, syncs and sleeps, as the documented phone does.
Right (docs/owned.md: members stop using a banned fleet's keepers; Sync covers bans, and every kept message): each gets the other's post.
With `control` she can reach the first keepers all along."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    first, (ann, bob) = Fleet(net), club(net, 2)
    first.attach(ann), kept(bob, bob.send("hello")), bob.ok("POST", "/sync?by=keepers")
    os.rename(first.dir, first.dir + "1")
    second, banned = Fleet(net), ann.status()["fleet"]["key"]
    bob.ok("POST", "/v1/node/sleep"), CONTROL or net.cut("outage", [ann], first.keepers)
    ann.ok("PUT", f"/members/{banned}", {"role": "none", "keep": []}), second.attach(ann)
    assert kept(ann, hers := ann.send("we have new keepers"))
    sleep(10), net.heal("outage")
    his, syncs = bob.send("good morning"), collections.Counter()
    def visit():
        bob.ok("POST", "/v1/node/wake"), syncs.update(n.call("POST", "/sync?wait=5")[0] for n in (bob, ann)), sleep(1), bob.ok("POST", "/v1/node/sleep")
        return bob.has(hers) and ann.has(his)
    return until(visit, 90, 3), (f"their Syncs got {dict(syncs)}; Bob has Ann's post: {bob.has(hers)}; his own is {bob.state(his)}, and Ann has it: {ann.has(his)}; "
        f"he uses the banned fleet: {bob.status().get('fleet', {}).get('key') == banned}; Ann owes {ann.status().get('owed')}")

launch(case)
