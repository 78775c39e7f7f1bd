#!/usr/bin/env python3
"""SKEIN FIFTH_RELEASE. Bob's phone subscribes, and then his tablet, which has the same key and runs bd7c819. He mutes the channel on the phone.
Right (P1; docs/devices.md, pauses belong to one device): the tablet is pushed. With `keepers` the keepers are old instead of the tablet. With `control` he does not mute."""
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
    fleet, ann, key = released(net, lambda: Fleet(net, "--push-gateway", Mock.url)) if "keepers" in sys.argv else Fleet(net, "--push-gateway", Mock.url), Node(net).start().create(), net.folder + "/bob.pem"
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
    gateway.subscribe(bob, "a")
    tablet = Node(net, "--key-file", key)
    (tablet.start() if "keepers" in sys.argv else released(net, tablet.start)).join(ann).ok("POST", "/sync?by=keepers")
    gateway.subscribe(tablet, "b"), tablet.ok("POST", "/v1/node/sleep")
    CONTROL or bob.ok("POST", "/pause")
    bob.ok("POST", "/v1/node/sleep"), sleep(3)
    return (n := pushes("b")) > 0, f"the tablet got {n} pushes"

launch(case)
