#!/usr/bin/env python3
"""A channel is full at its keepers. While Ann, the moderator, sleeps, Bob writes a post that they refuse and that Cay confirms. Both stay online.
Ann wakes and mutes Bob, with no `keep`.
Right (docs/abuse.md: the call first catches up): the confirmed post stands. With `control` the keepers refuse nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob, cay) = Fleet(net), [Node(net).start() for _ in range(3)]
    ann.create(owner_key="5a" * 32), bob.join(ann), cay.join(ann), linked([ann, bob, cay])
    fleet.attach(ann), [kept(ann, ann.send(payload(f"photo{i}", 50000))) for i in range(3)]
    [n.ok("POST", "/sync?by=keepers") for n in (bob, cay)], ann.ok("POST", "/v1/node/sleep")
    "control" in sys.argv or fleet.command("set", "--channel-bytes", "100KB")
    assert bob.state(good := bob.send("a good post"), 40) == "confirmed"
    net.cut("slow", [ann], [bob, cay]), net.spawn(lambda: (sleep(1), net.heal("slow")))
    ann.ok("POST", "/v1/node/wake")
    answers = []
    assert until(lambda: answers.append(ann.call("PUT", f"/members/{bob.key}", {"role": "reader"})[0]) or 204 in answers, 60)
    assert until(lambda: ann.has(good), 60)
    void = bool(ann.ok("GET", f"/messages/{good}").get("void"))
    return not void, f"the call got {answers}; the confirmed post is void: {void}"

launch(case)
