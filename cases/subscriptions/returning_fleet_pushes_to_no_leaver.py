#!/usr/bin/env python3
"""Four members subscribe. A moderator moves the channel to a second fleet. There one member leaves, one discards and one gives an empty endpoint,
each online and with success. The moderator moves the channel back. Both fleets run throughout.
Right (P6; docs/owned.md: a moderator can attach that fleet again): only the fourth is pushed. With `control` the channel stays with the second fleet."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from sleep_gateway import Mock

class Second(Fleet):
    def command(self, verb, *words):
        self.dir = self.net.folder + "/second"
        return super().command(verb, *words)

def case(net):
    gateway, ann = Mock(net), Node(net).start().create(owner_key="5a" * 32)
    first, second = Fleet(net, "--push-gateway", Mock.url), Second(net, "--push-gateway", Mock.url)
    first.attach(ann), kept(ann, ann.send("welcome"))
    phones = {topic: Node(net).start().join(ann) for topic in ("stays", "leaves", "discards", "unsubscribes")}
    for topic, phone in phones.items():
        phone.ok("POST", "/sync?by=keepers"), gateway.subscribe(phone, topic)
    def move(to):
        ann.ok("PUT", "/members/" + ann.status()["fleet"]["key"], {"role": "none"}, timeout=40), sleep(2), to.attach(ann), sleep(8)
    move(second)
    phones["leaves"].ok("DELETE", ""), phones["discards"].ok("DELETE", "?discard=true"), phones["unsubscribes"].ok("PUT", "/subscription", {"endpoint": ""})
    sleep(5)
    if "control" not in sys.argv:
        move(first)
    for topic in "stays", "unsubscribes":
        phones[topic].ok("POST", "/sync?by=keepers"), phones[topic].ok("POST", "/v1/node/sleep")
    sleep(3)
    began = now()
    assert kept(ann, ann.send("news")) and until(lambda: gateway.taken("stays", began), 25), "the member that stays got no push"
    sleep(5)
    pushed = [topic for topic in phones if gateway.taken(topic, began)]
    return pushed == ["stays"], f"a new message was pushed to the member that {', and that '.join(pushed)}"

launch(case, 170)
