#!/usr/bin/env python3
"""SKEIN FIFTH_RELEASE. Bob subscribes under bd7c819. His app is upgraded, and he discards the channel. The keepers are upgraded. He joins again, with a new endpoint.
Right (P5, P6): the former endpoint gets no push. With `control` he stays in the channel."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from sleep_gateway import Mock

def case(net):
    gateway, new = Mock(net), net.binary
    old = net.binary = os.path.abspath(sys.argv[2])
    fleet, ann = Fleet(net, "--push-gateway", Mock.url), Node(net).start().create()
    fleet.attach(ann), kept(ann, ann.send("welcome"))
    bob = Node(net).start().join(ann)
    bob.ok("POST", "/sync?by=keepers"), gateway.subscribe(bob, "a"), sleep(2)
    def pushes():
        """Counts those that three messages bring."""
        began = now()
        for _ in range(3):
            if not kept(ann, ann.send("news")):
                raise RuntimeError("a message was not kept")
            sleep(3)
        return len(gateway.taken("a", began))
    net.binary = new
    bob.proc.terminate(), bob.proc.wait(), bob.start()
    "control" in sys.argv or bob.ok("DELETE", "?discard=true")
    for k in fleet.keepers:
        k.proc.terminate(), k.proc.wait(), fleet.start(k), sleep(5)
    bob.join(ann).ok("POST", "/sync?by=keepers"), gateway.subscribe(bob, "b"), sleep(3), bob.ok("POST", "/v1/node/sleep")
    return (n := pushes()) == 0, f"the former endpoint got {n} pushes"

launch(case, 170)
