#!/usr/bin/env python3
"""No member has a limit, and no app gives anything up. Dan joins while he is offline. Ann then sends 20 lines that Cay confirms, and after them Bob joins from now. Dan comes online while only Bob is.
A minute later Ann and Cay are back, and stay. Right (B4, T1, M8): Dan gets the 20 lines, which were written after he joined. With `control` he syncs once when he joins."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, dan, bob) = Node(net), [Node(net).start() for _ in range(4)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann)
    linked([ann, cay]), chatter(ann, 1, readers=[cay])
    if "control" in sys.argv:
        dan.join(ann).ok("POST", "/sync"), sleep(2)
    dan.ok("POST", "/v1/node/sleep"), dan.join(ann)
    ids = [ann.send(f"line {i}") for i in range(20)]
    assert ann.state(ids[-1], 30) == "confirmed"
    sleep(2), bob.join(ann, from_now=True), bob.ok("POST", "/sync"), chatter(ann, 1, readers=[bob])
    ann.ok("POST", "/v1/node/sleep"), cay.ok("POST", "/v1/node/sleep"), sleep(1), dan.ok("POST", "/v1/node/wake")
    assert until(lambda: dan.status()["missing"] or dan.status()["gaps"], 75), "Dan noticed nothing: " + dan.brief()
    sleep(5), ann.ok("POST", "/v1/node/wake"), cay.ok("POST", "/v1/node/wake")
    assert until(lambda: len(dan.status()["neighbours"]) > 1, 20), "Dan met no holder"
    ann.send("back again")
    lacks = lambda: len(set(ids) - set(dan.ids()))
    until(lambda: not lacks(), 45)
    return not lacks(), f"linked to their holders, Dan lacks {lacks()} of 20 confirmed lines; his Sync gets {dan.call('POST', '/sync?wait=5')[0]}; {dan.brief()}"

launch(case, 178)
