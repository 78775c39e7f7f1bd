#!/usr/bin/env python3
"""Bob joins a channel that has keepers, by an invite that names them, and at once subscribes. Cat joins, writes, and waits for that to be kept.
Right (docs/visits.md): both calls succeed, and neither says that the channel has no fleet. With `control` they sync first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import *

def case(net):
    gateway = Gateway(net)
    fleet, ann = Fleet(net, "--push-gateway", gateway.url), Node(net).start().create()
    fleet.attach(ann), kept(ann, ann.send("welcome"))
    invite, subscription = ann.invite(), Endpoint(gateway, len).subscription
    ann.ok("POST", "/v1/node/sleep"), net.loss(15)
    def newcomer():
        node = Node(net).start().join(invite)
        return "control" in sys.argv and node.ok("POST", "/sync?by=keepers") or node
    answers = [newcomer().call("PUT", "/subscription?wait=15", subscription), (cat := newcomer()).call("GET", f"/messages/{cat.send('hello')}?wait=15&until=kept")]
    return answers[0][0] == 204 and bool(answers[1][1].get("kept")), str([(status, reply.get("error")) for status, reply in answers])

launch(case)
