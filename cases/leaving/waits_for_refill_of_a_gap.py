#!/usr/bin/env python3
"""Nobody has a limit. Ann and Cay hold 600 confirmed lines. Dan joins for all history, with GiveUpAfter, while only Bob, who has joined from now, is online, so his node gives the lines up by itself. Ann and Cay then leave, and come online to hand over.
Right (S9, B4, retention.md: a member asks each new neighbour for what it has given up automatically): they keep their copies until Dan has the lines. With `control` they leave once he has."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    intro, (ann, cay, dan, bob), began = Node(net), [Node(net).start() for _ in range(4)], now()
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes]
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann), linked([ann, cay]), chatter(ann, 600, 1000, [cay], rate=100), sleep(3)
    bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob, cay])
    assert until(lambda: not ann.status()["outbox"], 20), "the lines were not confirmed"
    ids = set(ann.ids())
    lacks, copies = lambda: len(ids - set(dan.ids())), lambda: sum(bool(n.ok("GET", "/v1/node")["leaving"]) for n in (ann, cay))
    tell("sleep", ann, cay), sleep(1), dan.join(bob, give_up_after_seconds=5)
    assert until(lambda: dan.status()["gaps"], 75), "Dan gave nothing up: " + dan.brief()
    sleep(max(3, began + 65 - now()))  # leavers believe an introducer only after its first minute
    if "control" in sys.argv:
        tell("wake", ann, cay), until(lambda: not lacks(), 40, 1)
    ann.ok("DELETE", ""), cay.ok("DELETE", ""), tell("wake", ann, cay)
    until(lambda: not lacks() and not copies(), 45, 1)
    return not lacks(), f"Dan lacks {lacks()} of {len(ids)} confirmed lines, and the leavers have {copies()} copies left; his Sync gets {dan.call('POST', '/sync?wait=10')[0]}; {dan.brief()}"

launch(case, 178)
