#!/usr/bin/env python3
"""SKEIN FIFTH_RELEASE. Keepers of bd7c819 accept an endpoint that ends in ?t=abc, at a gateway that is not ntfy. They are then upgraded, with the `--push-param` that the changelog asks for.
Right (P1): it is still pushed to. With `control` it ends in ?token=abc."""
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
    gateway.subscribe(bob, topic := "a?token=abc" if CONTROL else "a?t=abc"), sleep(2), bob.ok("POST", "/v1/node/sleep")
    fleet.flags += () if CONTROL else ("--push-param", "t")
    for k in fleet.keepers:
        k.kill(), fleet.start(k), sleep(3)
    return (n := pushes(topic)) > 0, f"the endpoint got {n} pushes"

launch(case)
