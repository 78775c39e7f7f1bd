#!/usr/bin/env python3
"""Dan keeps 30 days and the others everything, so nothing is ever trimmed, and no app gives anything up. While Dan sleeps, Ann sends 20 lines that Cay confirms, and then Bob joins from now.
Dan wakes while only Bob is online. A minute later Ann and Cay are back, and stay. Right (B4, E4, M8): Dan gets the 20 lines. With `control` Dan has no limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, dan, bob) = Node(net), [Node(net).start() for _ in range(4)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann)
    dan.join(ann, **({} if "control" in sys.argv else {"retain_seconds": 30 * 86400})), linked([ann, cay, dan]), chatter(ann, 1, readers=[cay, dan])
    dan.ok("POST", "/sync"), sleep(2), dan.ok("POST", "/v1/node/sleep")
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
