#!/usr/bin/env python3
"""A phone is lost. Its successor, with the same key and a clock that is two minutes slow, sets an empty endpoint for all devices with success.
Right (P6; docs/visits.md): the lost phone gets no push. With `fast` the lost one was a day ahead instead. With `control` the clocks are right."""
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
    from clock import shift_clock
    lost, new = device(), device()
    CONTROL or (shift_clock(lost.proc, 86400) if "fast" in sys.argv else shift_clock(new.proc, -120))
    gateway.subscribe(lost, "lost"), lost.kill(), sleep(2)
    new.ok("PUT", "/subscription", {"endpoint": "", "all_devices": True}), sleep(3)
    return not (got := pushed("lost")), f"the lost phone is pushed: {got}"

launch(case, 170)
