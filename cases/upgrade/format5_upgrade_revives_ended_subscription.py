#!/usr/bin/env python3
"""SKEIN FIFTH_RELEASE. The first keeper is upgraded from bd7c819, and Bob subscribes. While that keeper restarts, he leaves. The other two are then upgraded.
Right (P5, P6): his endpoint gets no push. With `empty` he ends the subscription instead, and with `change` he moves it. With `control` the keeper is up meanwhile."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from sleep_gateway import Mock

CONTROL = "control" in sys.argv

def released(net, do):
    """Does that with the fifth release."""
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    result, net.binary = do(), new
    return result

def case(net):
    gateway = Mock(net)
    fleet, ann, key = released(net, lambda: Fleet(net, "--push-gateway", Mock.url)), Node(net).start().create(), net.folder + "/bob.pem"
    fleet.attach(ann), kept(ann, ann.send("welcome")), sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key)
    bob = Node(net, "--key-file", key).start().join(ann)
    bob.ok("POST", "/sync?by=keepers")
    def pushes(topic):
        """Counts those that three messages bring."""
        began = now()
        for _ in range(3):
            if not kept(ann, ann.send("news")):
                raise RuntimeError("a message was not kept")
            sleep(3)
        until(lambda: gateway.taken(topic, began), 20)
        return len(gateway.taken(topic, began))
    first, *others = fleet.keepers
    first.kill(), fleet.start(first), sleep(4), gateway.subscribe(bob, "a"), sleep(2), gateway.subscribe(bob, "a"), sleep(2)
    CONTROL or first.kill()
    gateway.subscribe(bob, "b") if "change" in sys.argv else bob.ok("PUT", "/subscription", {"endpoint": ""}) if "empty" in sys.argv else bob.ok("DELETE", "")
    sleep(3), bob.ok("POST", "/v1/node/sleep")
    for k in fleet.keepers:
        k.kill(), fleet.start(k), sleep(5)
    return (n := pushes("a")) == 0, f"the ended endpoint got {n} pushes"

launch(case)
