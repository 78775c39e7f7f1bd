#!/usr/bin/env python3
"""A phone is lost. Its successor, with the same key, is offline while it sets an empty endpoint for all devices and then its own. Both calls give no_keepers, after which the node owes them.
Right (P4, P6; docs/visits.md): once it is online, the lost phone gets no push. With `control` it is online for both calls."""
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
    from ntfy import Endpoint
    gateway.subscribe(lost := device(), "lost"), lost.kill()
    new, Endpoint.listen, gateway.net = device(), lambda *_: None, net
    CONTROL or net.isolate("out", new)
    for body in {"endpoint": "", "all_devices": True}, Endpoint(gateway, print).subscription:
        assert new.call("PUT", "/subscription?wait=3", body)[0] == (204 if CONTROL else 504)
    net.heal("out")
    assert until(lambda: new.status()["owed"] == 0, 40)
    sleep(3)
    return not (got := pushed("lost")), f"nothing is owed, and the lost phone is pushed: {got}"

launch(case, 170)
