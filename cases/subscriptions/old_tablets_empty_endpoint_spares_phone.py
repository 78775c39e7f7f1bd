#!/usr/bin/env python3
"""A tablet has subscribed in one channel, and has written in a second and restarted. It sets an empty endpoint in the second, where the phone with the same key has subscribed.
Right (P1; docs/visits.md: only "a new folder that has never subscribed" ends those of other devices): the phone is still pushed. With `control` the tablet had subscribed there too."""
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
    gateway.subscribe(phone := device(), "phone"), phone.ok("POST", "/v1/node/sleep")
    tablet = Node(net, "--key-file", key).start().create()
    fleet.attach(tablet), gateway.subscribe(tablet, "tablet")
    tablet.join(ann).ok("POST", "/sync?by=keepers"), kept(tablet, tablet.send("hello"))
    CONTROL and gateway.subscribe(tablet, "tablet")
    tablet.proc.terminate(), tablet.proc.wait(), tablet.start()
    assert pushed("phone")
    tablet.ok("PUT", "/subscription", {"endpoint": ""}), sleep(3)
    return (got := pushed("phone")), f"after the tablet's call, the phone is pushed: {got}"

launch(case, 170)
