#!/usr/bin/env python3
"""Three keepers are listed by their IPv4 addresses. Every server has IPv6 too. The operator replaces one by a new keeper that is
listed by its IPv6 address, and then restarts one of the others.
Right (docs/keepers.md): the command succeeds, or is refused before it changes anything, and messages are still kept after the restart.
With `control` the new keeper is listed by its IPv4 address."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *


def give_ipv6(node: Node) -> str:
    node.net.inside(node.ns, lambda: sh("ip", "addr", "add", f"2001:db8::{node.n}/64", "dev", "eth0", "nodad"))
    return f"[2001:db8::{node.n}]"


def case(net: Net) -> tuple[bool, str]:
    sh("nft", "flush chain bridge t c")  # the rig drops IPv6
    fleet, author, new = Fleet(net), Node(net).start().create(), Node(net)
    address = fleet.enrol(new)
    ipv6 = [give_ipv6(node) for node in (new, author, *fleet.keepers)][0]
    fleet.attach(author)
    assert kept(author, author.send("before"))
    fleet.start(new), sleep(2)
    try:
        said = fleet.command("replace", fleet.keepers[2].key, address if "control" in sys.argv else f"{new.key}@{ipv6}:7500", "--wait", "20s")
        fleet.keepers[2].kill()
    except RuntimeError as error:
        said = str(error).splitlines()[-1]
    fleet.keepers[1].kill(), fleet.start(fleet.keepers[1]), sleep(8)
    id = author.send("after")
    is_kept = until(lambda: kept(author, id), 25)
    states = [line.split("  ")[-1].strip() for line in fleet.command("status").splitlines() if "@" in line]
    return is_kept and "is made, but" not in said, f"replace: {said.strip()}; after a restart a message is {'' if is_kept else 'not '}kept; the keepers are {states}"


launch(case)
