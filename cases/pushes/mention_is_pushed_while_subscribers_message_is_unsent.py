#!/usr/bin/env python3
"""Bob writes two messages while his node sleeps, so they stay in his outbox. He subscribes to his mentions, which succeeds. Ann then mentions him, and goes on
writing a message every 5 s for 90 s. In the control Bob has written nothing.
Right (docs/mentions.md): once the subscription has succeeded, each kept mention gets a push. The case allows 30 s."""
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
    fleet.attach(ann)
    say(ann, 3)
    bob, device = sleeper(ann), Device(service, "/bob")
    write(bob, 0 if CONTROL else 2)
    bob.ok("PUT", "/subscription", device.subscription, timeout=40)
    say(ann, 1, mentions=bob.key)
    began = now()
    while not until(lambda: service.waiting["/bob"], 5) and now() < began + 90:
        say(ann, 1)
    lively = now() - began
    until(lambda: service.waiting["/bob"], 30)
    pushed = f"pushed after {now() - began:.0f} s" if service.waiting["/bob"] else "not pushed"
    return bool(service.waiting["/bob"]) and now() < began + 30, f"Ann went on writing for {lively:.0f} s, and the mention was {pushed}"


launch(case)
