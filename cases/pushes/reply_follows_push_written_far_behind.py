#!/usr/bin/env python3
"""Bob keeps 64 KB of a lively channel, and sleeps. Cat, whose phone has been offline for 20,000 messages, has written a question that mentions him, and comes online.
Bob's node opens the push, and he replies from the notification. With `control` Cat has caught up before she writes.
Right (docs/visits.md): a node that has opened a push refuses new messages until its log has that message, so no log has the reply before the question."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def flood(author: Node, count: int) -> None:
    for thread in [author.net.spawn(write, author, count // 8) for _ in range(8)]:
        thread.join()
    say(author, 1)


def case(net: Net) -> tuple[bool, str]:
    service = Service("127.0.0.1")
    fleet = Fleet(net, "--push-gateway", service.url)
    for keeper in fleet.keepers:
        net.spawn(net.inside(keeper.ns, service.server).serve_forever)
    ann = Node(net).start().create()
    fleet.attach(ann), say(ann, 3)
    cat, bob, device = sleeper(ann), sleeper(ann, retain_bytes=64000), Device(service, "/bob")
    bob.ok("PUT", "/subscription", device.subscription, timeout=40), wake(bob)
    for _ in range(10):
        flood(ann, 2000), wake(bob), sleep(1.2)
    dan = sleeper(ann)
    pocket(ann, bob)
    if CONTROL:
        wake(cat)
    question = write(cat, 1, mentions=bob.key)[0]
    wake(cat), await_kept(cat, question), pocket(cat)
    if not until(lambda: service.waiting["/bob"], 30):
        raise RuntimeError("the mention was not pushed")
    opened = bob.ok("POST", "/v1/push", device.decrypt(next(iter(service.waiting["/bob"].values()))))
    if opened.get("message", {}).get("id") != question or bob.has(question):
        raise RuntimeError(f"the push did not show the question first: {opened}")
    send = lambda: bob.call("POST", "/messages", b"yes, Cat", {"Idempotency-Key": "key"}, timeout=40)
    first, reply = send()
    if first != 200:
        wake(bob)
        reply = send()[1]
    # Bob and Dan meet while the keepers are out of their reach.
    net.cut("keepers", [bob, dan], fleet.keepers)
    dan.join(bob)
    for phone in bob, dan:
        phone.ok("POST", "/v1/node/wake")
    if not until(lambda: dan.has(reply["id"]), 40, 0.5):
        raise RuntimeError(f"Dan did not get the reply: {dan.brief()}")
    net.heal("keepers"), wake(dan), wake(bob)
    until(lambda: dan.has(question) and bob.has(question), 20, 0.5)
    names = {question: "question", reply["id"]: "reply"}
    orders = [[names[m["id"]] + " (late)" * m.get("late", False) for m in phone.log() if m["id"] in names] for phone in (bob, dan)]
    return orders == [["question", "reply"]] * 2, f"Bob's send after the push got {first}; Bob's log has {orders[0]}, and Dan's {orders[1]}"


launch(case)
