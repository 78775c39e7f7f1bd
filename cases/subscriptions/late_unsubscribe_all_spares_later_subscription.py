#!/usr/bin/env python3
"""A new tablet sets an empty endpoint while it is offline, and sleeps. Afterwards the phone, with the same key, subscribes with success. Then the tablet wakes.
Right (P1): the phone is still pushed, since its Subscribe came after that call. With `control` the tablet is online for its call."""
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
    def device():
        (d := Node(net, "--key-file", key).start().join(ann)).ok("POST", "/sync?by=keepers")
        return d
    def pushed(topic):
        began = now()
        if not kept(ann, ann.send("news")):
            raise RuntimeError("a message was not kept")
        return bool(until(lambda: gateway.taken(topic, began), 25))
    tablet = device()
    CONTROL or net.isolate("out", tablet)
    assert tablet.call("PUT", "/subscription?wait=3", {"endpoint": ""})[0] == (204 if CONTROL else 504)
    tablet.ok("POST", "/v1/node/sleep"), net.heal("out"), sleep(3)
    gateway.subscribe(phone := device(), "phone"), phone.ok("POST", "/v1/node/sleep")
    assert pushed("phone")
    tablet.ok("POST", "/v1/node/wake"), tablet.ok("POST", "/sync?by=keepers"), sleep(3)
    return (got := pushed("phone")), f"after the tablet woke, the phone is pushed: {got}"

launch(case, 170)
