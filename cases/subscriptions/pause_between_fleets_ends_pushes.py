#!/usr/bin/env python3
"""Bob has subscribed. A moderator bans the fleet's key. Bob pauses the channel, and his node stays online and awake. The moderator attaches the same fleet again.
Right (docs/visits.md: Pause suspends pushes, and the node brings the keepers what it owes whenever it is awake): none of three messages, 10 s apart, is pushed to him.
With `control` he pauses just before the ban."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from sleep_gateway import Mock

def case(net):
    gateway, ann, control = Mock(net), Node(net).start().create(owner_key="5a" * 32), "control" in sys.argv
    fleet = Fleet(net, "--push-gateway", Mock.url)
    fleet.attach(ann), kept(ann, ann.send("welcome"))
    bob, cat = Node(net).start().join(ann), Node(net).start().join(ann)
    for phone, topic in (bob, "bob"), (cat, "cat"):
        phone.ok("POST", "/sync?by=keepers"), gateway.subscribe(phone, topic)
    if control:
        bob.ok("POST", "/pause")
    ann.ok("PUT", "/members/" + ann.status()["fleet"]["key"], {"role": "none"}, timeout=40), sleep(5)
    if not control:
        bob.ok("POST", "/pause")
    sleep(3), fleet.attach(ann), sleep(10), cat.ok("POST", "/v1/node/sleep")
    pushed = 0
    for _ in range(3):
        began = now()
        assert kept(ann, ann.send("news")) and until(lambda: gateway.taken("cat", began), 25), "the other member got no push"
        sleep(10)
        pushed += bool(gateway.taken("bob", began))
    return not pushed, f"{pushed} of 3 messages were pushed to the paused channel; its status has owed={bob.status()['owed']}"

launch(case, 170)
