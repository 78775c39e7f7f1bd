#!/usr/bin/env python3
"""SKEIN LAST_RELEASE. New phones mention each other and subscribe to their mentions at keepers of the last release, which are then upgraded one at a time while an old phone writes.
Right (docs/mentions.md): old keepers take the subscription and push the newest message. Every mention is pushed once a keeper is new. The old phone gets every message with its text."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from mentions import *


def case(net: Net) -> tuple[bool, str]:
    service = Service("10.20.0.254")
    sh("ip", "link", "set", "lo", "up"), sh("ip", "addr", "add", service.ip + "/24", "dev", "br0")
    net.spawn(service.server().serve_forever)
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    fleet, old, record = Fleet(net, "--push-gateway", service.url), Node(net).start().create(), Mentions(net, service)
    fleet.attach(old)
    net.binary = new
    mentioner, phones = Node(net).start().join(old), [sleeper(old) for _ in range(2)]
    for phone in phones:
        record.subscribe(phone)
    record.write(old, 50), record.mention(mentioner, 5)
    record.expect(until(lambda: len(service.waiting) == len(phones), 25), "the old keepers push nothing")

    for keeper in fleet.keepers:
        keeper.kill(), fleet.start(keeper)
        owed = {phone: len(ids) for phone, ids in record.owed.items()}
        pushed = lambda: all(len(service.waiting[record.devices[phone].path]) > count for phone, count in owed.items())
        record.expect(until(pushed, 30), f"mentions are not pushed after the upgrade of keeper {keeper.n}")
        sleep(3)
    figures = record.check_pushes(only_mentions=False)
    return record.verdict([old, mentioner, *phones], figures)


launch(case)
