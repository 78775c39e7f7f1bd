#!/usr/bin/env python3
"""SKEIN. Three sleepers subscribe to their mentions at a mock of a push service, which checks VAPID. One author writes 100 messages a second, and another 5 mentions.
Meanwhile each keeper is killed, one is wiped, the service fails for a time, and all three keepers are killed at once while it does.
Right (docs/mentions.md): each mention waits at the service, and nothing else does. An endpoint that is not under the listed URL is refused."""
import os, sys
sys.dont_write_bytecode = True
from mentions import *


def case(net: Net) -> tuple[bool, str]:
    fleet = Fleet(net)
    service = Service("127.0.0.1", fleet.command("vapid").strip())
    fleet.flags = ("--push-service", service.url, "--vapid-key-file", fleet.dir + "/vapid.key", "--vapid-contact", "mailto:ops@example.org")
    for keeper in fleet.keepers:  # each has a loopback of its own
        net.spawn(net.inside(keeper.ns, service.server).serve_forever)
        keeper.kill(), fleet.start(keeper)
    writer, record = Node(net).start().create(), Mentions(net, service)
    fleet.attach(writer)
    mentioner, phones = Node(net).start().join(writer), [sleeper(writer) for _ in range(3)]
    for phone in phones:
        record.subscribe(phone)
    unlisted = record.devices[phones[0]].subscription | {"endpoint": service.url + ":81/phone"}
    record.expect(phones[0].call("PUT", "/subscription", unlisted, timeout=40)[1].get("code") == "bad_request", "an unlisted endpoint was not refused")
    record.write(writer, 100), record.mention(mentioner, 5)

    for keeper in fleet.keepers:
        sleep(3), keeper.kill(), sleep(4), fleet.start(keeper)
    sleep(3)
    service.status = 503
    fleet.keepers[0].kill(), shutil.rmtree(fleet.keepers[0].dir), fleet.start(fleet.keepers[0])
    await_whole(fleet), sleep(3)
    for keeper in fleet.keepers:
        keeper.kill()
    for keeper in fleet.keepers:
        fleet.start(keeper)
    service.status = 201
    sleep(5)
    figures = record.check_pushes(only_mentions=True)
    return record.verdict([writer, mentioner, *phones], figures)


launch(case)
