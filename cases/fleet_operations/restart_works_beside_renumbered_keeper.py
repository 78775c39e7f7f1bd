#!/usr/bin/env python3
"""The machine of one keeper of three gets another IP address, while the keeper runs on. The list still has the old one, so `fleet status` calls that keeper silent.
20 s later the operator restarts another keeper, whose disk is sound.
Right (docs/keepers.md: a keeper that returns waits for another "unless that one had failed over 6 s earlier", and `accept-loss` "also ends a wait for a silent keeper"):
the two keepers that are in reach keep a new message. With `control` the first keeper is killed instead."""
import sys
sys.dont_write_bytecode = True
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *


def case(net: Net) -> tuple[bool, str]:
    fleet, author = Fleet(net, *METRICS), Node(net).start().create()
    fleet.attach(author)
    assert kept(author, author.send("first")) and healthy(fleet.keepers), "the fleet did not start"
    _, restarted, gone = fleet.keepers
    if CONTROL:
        gone.kill()
    else:
        net.inside(gone.ns, lambda: sh("ip", "-batch", "-", text=f"addr del {gone.ip}/24 dev eth0\naddr add 10.20.0.200/24 dev eth0\n"))
    sleep(20)
    assert kept(author, author.send("second")), "two keepers did not go on"
    assert json.loads(fleet.command("status", "--json"))["keepers"][2]["status"] is None, "the keeper is not silent"

    restarted.proc.terminate(), restarted.proc.wait(), fleet.start(restarted)
    id = author.send("third")
    if until(lambda: kept(author, id), 30):
        return True, "the message was kept"
    try:
        said = fleet.command("accept-loss") and "succeeded"
    except RuntimeError as failure:
        said = f"said {str(failure).strip().rpartition('skein: ')[2]!r}"
    return False, f"nothing is kept 30 s after the restart; accept-loss {said}, and the message was then {'' if kept(author, id) else 'still not '}kept"


launch(case)
