#!/usr/bin/env python3
"""The gateway is no ntfy. Its endpoints have a query, and it closes the connection on any request that is no push, as nginx does with `return 444`.
Right (P1): Bob is pushed, as by bd7c819. With `control` it answers such requests with 501."""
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
    import http.server
    if not CONTROL:
        http.server.BaseHTTPRequestHandler.do_GET = lambda _: None
    gateway.subscribe(bob := device(), "UP?token=bob"), bob.ok("POST", "/v1/node/sleep")
    return (got := pushed("UP?token=bob")), f"pushed: {got}"

launch(case, 170)
