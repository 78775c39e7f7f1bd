#!/usr/bin/env python3
"""Keepers retain 200 KB, Dan 30 days, and Ann everything. Dan sleeps through 400 KB, and wakes while Ann sleeps. A minute later she is back, and stays.
Right (B4, E4: he goes without a message only if no connected member holds it): he gets all 40 lines. With `control` Dan has no limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, cay), dan = Fleet(net), net.members(2), Node(net).start()
    fleet.command("set", "--retain-bytes", "200KB"), dan.join(ann, **({} if "control" in sys.argv else {"retain_seconds": 30 * 86400})), fleet.attach(ann), kept(ann, ann.send("w")), dan.ok("POST", "/sync?by=keepers"), sleep(2), dan.ok("POST", "/v1/node/sleep")
    ids = [ann.send(payload(f"line{i}", 10000)) for i in range(40)]
    kept(ann, ids[-1]), sleep(4), ann.ok("POST", "/v1/node/sleep"), cay.ok("POST", "/v1/node/sleep"), dan.ok("POST", "/v1/node/wake")
    assert until(lambda: dan.status()["missing"] or dan.status()["gaps"], 75)
    sleep(5), ann.ok("POST", "/v1/node/wake")
    lacks = lambda: len(set(ids) - set(dan.ids()))
    until(lambda: not lacks(), 50)
    return not lacks(), f"with Ann back, Dan lacks {lacks()} of 40 lines; {dan.brief()}"
launch(case, 178)
