#!/usr/bin/env python3
"""Cut off from the keepers, Ann writes 28 messages that Cat confirms. Dan then joins from now, and gets one more. He is the first to reach the keepers again, and stays
until a message of his is kept. 150 s later Ann and Cat each visit three times. Then Bob wakes.
Right (docs/visits.md): a Sync hands the keepers any messages that they lack, so Bob gets all. With `retain` the fleet keeps a year. With `control` Dan joins for all history."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need

def case(net):
    fleet, (ann, bob, cat), dan = Fleet(net), net.members(3), Node(net).start()
    if "retain" in sys.argv:
        fleet.command("set", "--retain-age", "8760h")
    fleet.attach(ann), need(kept(ann, ann.send("welcome")), "the welcome is kept"), [p.ok("POST", "/sync?by=keepers") for p in (bob, cat)]
    bob.ok("POST", "/v1/node/sleep"), net.cut("outage", [*fleet.keepers, bob], [ann, cat, dan])
    first, *_, last = [ann.send(f"note {i}") for i in range(28)]
    need(until(lambda: cat.has(last) and not ann.status()["outbox"], 60), "the notes are confirmed"), sleep(15)
    dan.join(ann, from_now="control" not in sys.argv), need(until(lambda: dan.status()["neighbours"], 20), "Dan is linked"), sleep(3)
    greeting = ann.send("hello, Dan")
    need(until(lambda: dan.has(greeting) and not ann.status()["outbox"], 60), "Dan has the greeting")
    need((first in dan.ids()) == ("control" in sys.argv), "Dan has skipped the notes")
    [p.ok("POST", "/v1/node/sleep") for p in (ann, cat)], net.heal("outage")
    need(until(lambda id=dan.send("hello, all"): kept(dan, id), 120), "Dan's message is kept"), dan.ok("POST", "/v1/node/sleep"), sleep(150)
    for p in [ann, cat] * 3:
        p.ok("POST", "/v1/node/wake"), p.ok("POST", "/sync?by=keepers", timeout=40), p.ok("POST", "/v1/node/sleep")
    bob.ok("POST", "/v1/node/wake")
    status = bob.call("POST", "/sync?by=keepers&wait=30", timeout=40)[0]
    lacked = set(cat.ids()) - set(bob.ids())
    return not lacked, f"Bob lacks {len(lacked)} of {len(cat.ids())} confirmed messages; his sync got {status}"

launch(case, 450)
