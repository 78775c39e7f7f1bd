#!/usr/bin/env python3
"""For a moment an author reaches only one keeper, whose long packets to its siblings are lost, as are its answers to the reader. Each keeper is that one in turn.
The reader wakes and syncs at every push.
Right (docs/visits.md, step 5): the phone ends up with each kept message in its log. With `control` nothing is cut."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, subscribe

def case(net):
    gateway, fleet, ann = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start().create()
    fleet.attach(ann), kept(ann, ann.send("hello"))
    bob = Node(net).start().join(ann)
    bob.ok("POST", "/sync?by=keepers")
    pushes, syncs = subscribe(gateway, bob), []
    def app():
        while bob.ok("POST", "/v1/node/sleep") or until(lambda: pushes, 300):
            pushes.clear(), bob.ok("POST", "/wake"), syncs.append(bob.ok("POST", "/sync"))
    net.spawn(app)
    for keeper in fleet.keepers:
        sleep(5), syncs.clear()
        if "control" not in sys.argv:
            net.cut("ann", [ann], [bob, *set(fleet.keepers) - {keeper}]), net.cut("bob", [keeper], [bob], one_way=True), net.rule("long", f"ip saddr {keeper.ip} ip length > 300")
        id = ann.send(payload("news", 2500))
        until(lambda: syncs, 3), sleep(0.1), [net.heal(rule) for rule in ("ann", "bob", "long")]
        if not kept(ann, id):
            raise RuntimeError("the message was not kept")
        if not until(lambda: bob.has(id), 45, 1):
            return False, f"45 s after it was kept, the phone lacks a message that keeper {keeper.n} had first"
    return True, "the phone got every message"

launch(case)
