#!/usr/bin/env python3
"""SKEIN FIFTH_RELEASE. Bob subscribes under bd7c819. His app is upgraded, and he leaves the channel: the pushes end. Then the keepers are upgraded one by one. Nothing fails.
Right (P5, P6): his endpoint gets no push. With `empty` he ends the subscription instead, and with `change` he moves it. With `control` the keepers restart with the old release."""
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
    gateway.subscribe(bob, "b") if "change" in sys.argv else bob.ok("PUT", "/subscription", {"endpoint": ""}) if "empty" in sys.argv else bob.ok("DELETE", "")
    sleep(3), bob.ok("POST", "/v1/node/sleep")
    if pushes():
        raise RuntimeError("the old keepers go on pushing")
    net.binary = old if "control" in sys.argv else new
    for k in fleet.keepers:
        k.proc.terminate(), k.proc.wait(), fleet.start(k), sleep(6)
    sleep(10)
    return (n := pushes()) == 0, f"the ended endpoint got no push before the keepers' restarts, and {n} after"

launch(case, 170)
