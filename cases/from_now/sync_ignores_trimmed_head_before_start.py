#!/usr/bin/env python3
"""Cut off from the keepers, Ann writes three lines, which expire at her and at Cat. Bob meanwhile writes ten, which are kept. Ann and Cat visit again.
40 s later Dan joins from now. He syncs for 45 s, and then in three short wakes.
Right (T1, Y4): those lines lie before his start, so each Sync succeeds within 10 s. With `control` Ann writes nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob, cat) = Fleet(net), net.members(3)
    fleet.attach(ann), kept(ann, ann.send("hello")), [p.ok("POST", "/sync?by=keepers") for p in (bob, cat)]
    invite = ann.invite()
    [p.join(invite, retain_seconds=4) for p in (ann, cat)], sleep(3), net.cut("c", [ann, cat], [bob, *fleet.keepers])
    if "control" not in sys.argv:
        [ann.send("y") for _ in range(3)], sleep(2)
    assert until(lambda: not ann.ids() and not cat.ids(), 40), "not trimmed"
    assert kept(bob, [bob.send("x") for _ in range(10)][-1]), "not kept"
    [p.ok("POST", "/v1/node/sleep") for p in (ann, bob, cat)], net.heal("c")
    def visit(p, wait=4, stay=0):
        p.ok("POST", "/v1/node/wake")
        began, (status, reply) = now(), p.call("POST", f"/sync?wait={wait}" + ("" if "plain" in sys.argv else "&by=keepers"), timeout=70)
        print(p.n, status, reply, took := round(now() - began, 1), p.brief(), p.status()["synced"])
        sleep(stay), p.ok("POST", "/v1/node/sleep"), sleep(1)
        return status, took
    visit(ann, 4, 5), visit(cat), visit(ann, 4, 10), sleep(20)
    dan = Node(net).start().join(invite, from_now=True)
    syncs = [visit(dan, wait) for wait in (45, 4, 4, 4)]
    return all(status == 204 and took < 10 for status, took in syncs), f"Dan's Syncs and their seconds: {syncs}; {dan.brief()}"

launch(case)
