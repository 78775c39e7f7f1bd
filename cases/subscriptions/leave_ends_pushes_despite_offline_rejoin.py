#!/usr/bin/env python3
"""Bob has subscribed. Offline, he discards the channel, joins it again, subscribes in vain, and discards it again. Then he is online and awake.
Right (P6; CHANGELOG: "Leave and Discard end pushes, also offline"): he gets no push. With `control` he does not subscribe the second time."""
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
    gateway.subscribe(bob := device(), "bob"), net.isolate("out", bob)
    from ntfy import Endpoint
    Endpoint.listen, gateway.net = lambda *_: None, net
    bob.ok("DELETE", "?discard=true"), bob.join(ann)
    assert CONTROL or bob.call("PUT", "/subscription?wait=2", Endpoint(gateway, print).subscription | {"endpoint": Mock.url + "/bob"})[0] == 504
    bob.ok("DELETE", "?discard=true"), net.heal("out"), sleep(20)
    return not (got := pushed("bob")), f"pushed after the Discard: {got}"

launch(case, 170)
