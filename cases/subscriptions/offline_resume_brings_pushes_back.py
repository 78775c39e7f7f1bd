#!/usr/bin/env python3
"""Bob unmutes a channel while his sleeping node is offline for 12 s. Resume succeeds. Right (P1): later messages are pushed.
With `restart` the app closes just after Resume, is opened asleep with the network back, and wakes once. With `control` he is online."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from sleep_gateway import Mock

CONTROL = "control" in sys.argv

def case(net):
    gateway = Mock(net)
    fleet, ann, key = Fleet(net, "--push-gateway", Mock.url), Node(net).start().create(), net.folder + "/bob.pem"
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
    gateway.subscribe(bob, "a"), bob.ok("POST", "/pause"), sleep(2), bob.ok("POST", "/v1/node/sleep")
    CONTROL or net.isolate("out", bob)
    bob.ok("POST", "/resume")
    if "restart" in sys.argv:
        bob.flags += ("--asleep",)
        bob.proc.terminate(), bob.proc.wait(), net.heal("out"), bob.start()
        bob.ok("POST", "/wake"), sleep(1), bob.ok("POST", "/v1/node/sleep")
    else:
        sleep(12), net.heal("out")
    sleep(3)
    return (n := pushes("a")) > 0, f"the resumed channel got {n} pushes"

launch(case)
