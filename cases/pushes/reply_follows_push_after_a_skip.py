#!/usr/bin/env python3
"""Bob's sleeping node opens the push of Ann's question. Ann writes 700 KB more, and sleeps. Bob's app skips the backlog, and replies to the push, retrying while that is refused as busy. It wakes only after its first try.
Cy, who has slept through all that wakes beside Bob, and reaches the keepers a little later. In the control Bob syncs between the skip and the reply.
Right (docs/promises.md: if B's author had read A, no log has A after B unless it is marked late): Cy, who has skipped nothing, gets the question before the reply, and the reply is higher."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    service = Service("127.0.0.1")
    fleet = Fleet(net, "--push-gateway", service.url)
    for keeper in fleet.keepers:
        net.spawn(net.inside(keeper.ns, service.server).serve_forever)
    ann = Node(net).start().create()
    fleet.attach(ann), say(ann, 3)
    bob, cy, device = sleeper(ann), sleeper(ann), Device(service, "/bob")
    bob.ok("PUT", "/subscription", device.subscription, timeout=40)
    question = say(ann, 1, mentions=bob.key)[0]
    if not until(lambda: service.waiting["/bob"], 20):
        raise RuntimeError("the question was not pushed")
    if bob.ok("POST", "/v1/push", device.decrypt(next(iter(service.waiting["/bob"].values()))))["message"]["id"] != question:
        raise RuntimeError("the push had another message")
    say(ann, 35, size=20000), pocket(ann), bob.ok("POST", "/skip", timeout=40)
    if CONTROL:
        wake(bob)
    first = bob.post("reply", "key")
    bob.ok("POST", "/v1/node/wake")
    if not until(lambda: bob.post("reply", "key")[0] == 200, 60, 0.5):
        raise RuntimeError("Bob could not reply")
    reply = bob.send("reply", "key")
    await_kept(bob, reply)
    net.cut("keepers", [cy], fleet.keepers), cy.ok("POST", "/v1/node/wake"), until(lambda: cy.has(reply), 15, 0.5), net.heal("keepers")
    if not until(lambda: {question, reply} <= set(cy.ids()), 60, 0.5):
        raise RuntimeError("Cy lacks a message: " + cy.brief())
    log = [m for m in cy.log() if m["id"] in (question, reply)]
    heights = [int(id.split("-")[0]) for id in (question, reply)]
    return log[0]["id"] == question and heights[0] < heights[1], f"Bob's first try got {first[0]}; Cy has " + ", then ".join(
        ("the question" if m["id"] == question else "the reply") + " (late)" * m.get("late", False) for m in log)


launch(case)
