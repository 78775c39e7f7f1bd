#!/usr/bin/env python3
"""While a phone is off, the operator rebuilds each keeper's server in turn: a new key at the same address, with `fleet replace`. The phone then starts asleep, as for a push.
It asks for its unread counts, and its user pauses the channel.
Right (docs/keepers.md: an old list works as long as some keeper runs at an address that it names; docs/previews.md and docs/visits.md: both calls work while the node sleeps):
the summary counts the new message, and a later one is not pushed. With `control` the last keeper is not rebuilt."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *
from mentions import Device, Service


def case(net: Net) -> tuple[bool, str]:
    service = Service("127.0.0.1")
    fleet, author = Fleet(net, *METRICS, "--push-gateway", service.url), Node(net).start().create()
    for keeper in fleet.keepers:  # each has a loopback of its own
        net.spawn(net.inside(keeper.ns, service.server).serve_forever)
    fleet.attach(author)
    phone, device = sleeper(author), Device(service, "/phone")
    phone.ok("PUT", "/subscription", device.subscription | {"mentions_only": False}, timeout=40)
    phone.proc.terminate(), phone.proc.wait()

    for keeper in fleet.keepers[:2 if CONTROL else 3]:
        former = keeper.key
        keeper.kill(), shutil.rmtree(keeper.dir), os.remove(keeper.dir + ".key")
        address = fleet.enrol(keeper)
        fleet.start(keeper), fleet.command("replace", former, address)
        assert healthy(fleet.keepers), "the fleet is not healthy"
    assert kept(author, author.send("news")) and until(lambda: service.waiting[device.path], 20), "the news was not kept and pushed"

    summary = phone.start().ok("GET", "/v1/summaries?wait=15", timeout=30)["summaries"][0]
    phone.ok("POST", "/pause"), sleep(10), service.waiting.clear()
    assert kept(author, author.send("more news")), "the later message was not kept"
    pushed = bool(until(lambda: service.waiting[device.path], 8))
    return summary.get("new") == 1 and not pushed, f"the summary gave {summary.get('error') or summary.get('new')!r}; 10 s after the pause a message was pushed: {pushed}"


launch(case)
