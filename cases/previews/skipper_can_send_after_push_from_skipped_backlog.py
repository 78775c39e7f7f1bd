#!/usr/bin/env python3
"""The keepers hold 100 KB. Bob's node opens the push of a mention, and he does not look. Ann writes on, until the keepers have trimmed the mention, and sleeps. Bob skips, syncs, and writes.
In the control his node does not open the push.
Right (docs/visits.md, docs/previews.md): a node refuses to send until it has the pushed message or gives it up. The skip has given it up, so the message is saved."""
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
    fleet.attach(ann), fleet.command("set", "--retain-bytes", "100KB")
    say(ann, 3)
    bob, device = sleeper(ann), Device(service, "/bob")
    bob.ok("PUT", "/subscription", device.subscription, timeout=40)
    say(ann, 1, mentions=bob.key)
    if not until(lambda: service.waiting["/bob"], 20):
        raise RuntimeError("the mention was not pushed")
    if not CONTROL:
        bob.ok("POST", "/v1/push", device.decrypt(next(iter(service.waiting["/bob"].values()))))
    for _ in range(3):
        say(ann, 6, size=40000), sleep(1.5)
    pocket(ann), bob.ok("POST", "/skip", timeout=40), wake(bob)
    began = now()
    while (reply := bob.call("POST", "/messages", b"hello", {"Idempotency-Key": "key"}, timeout=40))[0] != 200 and now() < began + 80:
        sleep(1)
    return reply[0] == 200 and now() < began + 10, f"after {now() - began:.0f} s Bob's send got {reply[0]} {reply[1].get('error', '')}; {bob.brief()}"


launch(case)
