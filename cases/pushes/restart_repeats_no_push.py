#!/usr/bin/env python3
"""Bob is pushed a message in each of ten channels, and his app fetches and reads them. The operator then restarts the keepers one at a time, and waits for each one's /healthz.
Right (docs/keepers.md: that is how to upgrade): none of the messages is pushed again. With `control` the operator waits three seconds more after each."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from sleep_gateway import Mock

def healthy(keeper):
    connection = http.client.HTTPConnection(keeper.ip, 9100, timeout=5)
    connection.request("GET", "/healthz")
    return connection.getresponse().status == 200

def case(net):
    gateway, fleet = Mock(net), Fleet(net, "--push-gateway", Mock.url, "--metrics", ":9100")
    ann, bob, channels = Node(net).start(), Node(net).start(), []
    for n in range(10):
        fleet.attach(ann.create()), bob.join(ann).ok("POST", "/sync?by=keepers"), gateway.subscribe(bob, f"chat{n}")
        channels.append(ann.channel)
    bob.ok("POST", "/v1/node/sleep")
    for n, ann.channel in enumerate(channels):
        assert kept(ann, ann.send("news")) and until(lambda: gateway.taken(f"chat{n}"), 15), "a message was not pushed"
    bob.ok("POST", "/v1/node/wake")
    for bob.channel in channels:
        bob.ok("POST", "/sync?by=keepers")
        assert len(bob.ids()) == 1
    sleep(2), bob.ok("POST", "/v1/node/sleep"), sleep(3)
    before = len(gateway.posts)
    for keeper in fleet.keepers:
        keeper.proc.terminate(), keeper.proc.wait(), fleet.start(keeper)
        assert until(lambda: healthy(keeper), 30, 0.02), "a keeper did not become healthy"
        sleep(3 * ("control" in sys.argv))
    sleep(30)
    return len(gateway.posts) == before, f"{len(gateway.posts) - before} pushes followed the restarts"

launch(case, 170)
