#!/usr/bin/env python3
"""SKEIN LAST_RELEASE. Keepers and phones of the last release are all killed at once, in an owned channel with a redacted post. One phone is in the
middle of a catch-up, and another has messages that it could not send. All start with this release.
Right (docs/upgrading.md): each phone has its key and its log, with the same positions. The catch-up ends, the unsent messages are kept,
and a newcomer gets everything from the keepers."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *
from owned_club import OWNER


def case(net: Net) -> tuple[bool, str]:
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    fleet, author, record = Fleet(net), Node(net).start().create(owner_key=OWNER), Record(net)
    fleet.attach(author)
    phones = author, behind, offline = author, sleeper(author), sleeper(author)
    keep_apart(phones)
    backlog = record.backlog(author, [60_000 if i % 50 == 10 else 300 for i in range(1500)])
    author.ok("POST", "/redactions", {"posts": [author.ok("GET", f"/messages/{backlog[700]}")["post"]]}, timeout=40)
    [record.send(offline) for _ in range(20)]
    thin(behind, 2), behind.ok("POST", "/v1/node/wake"), until(behind.ids, 60), behind.ok("POST", "/v1/node/sleep"), sleep(1)
    before = {phone: (phone.key, phone.log()) for phone in phones}
    assert 0 < len(behind.ids()) < len(backlog), "the phone was not in the middle of its catch-up"
    [node.kill() for node in (*phones, *fleet.keepers)]

    net.binary, author.flags = new, ("--asleep",)
    for phone in phones:
        phone.start()
        record.expect((phone.key, phone.log()) == before[phone], f"phone {phone.n} has another key or log")
    [fleet.start(keeper) for keeper in fleet.keepers]
    newcomer = Node(net)
    keep_apart([*phones, newcomer]), net.loss(10), thin(behind, 20), newcomer.start().join(author)
    right, line = record.verdict([*phones, newcomer], f"the catch-up went on from {len(before[behind][1])}")
    shown = sum(not phone.ok("GET", f"/messages/{backlog[700]}").get("erased") for phone in (*phones, newcomer))
    return right and not shown, f"{line}; {shown} phones show the redacted post"


launch(case)
