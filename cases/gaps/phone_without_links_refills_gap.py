#!/usr/bin/env python3
"""Dan keeps 30 days. While the keepers are down he meets only a newcomer, and gives up 40 kept lines by himself. The keepers return, and he wakes ten times to sync.
Right (B4, E4): he gets them. With `control` he then stays awake."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, dan, bob), fleet = Node(net), [Node(net).start() for _ in range(3)], Fleet(net)
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    fleet.attach(ann.create(introducers=[intro.ip + ":7400"]))
    dan.join(ann, retain_seconds=30 * 86400), chatter(ann, 1, readers=[dan]), dan.ok("POST", "/sync"), sleep(2), dan.ok("POST", "/v1/node/sleep")
    ids = [ann.send(f"line {i}") for i in range(40)]
    assert kept(ann, ids[-1])
    sleep(2), bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob])
    ann.ok("POST", "/v1/node/sleep"), [k.kill() for k in fleet.keepers], dan.ok("POST", "/v1/node/wake")
    assert until(lambda: dan.status()["gaps"], 80), "Dan gave nothing up: " + dan.brief()
    sleep(2), dan.ok("POST", "/v1/node/sleep"), [fleet.start(k) for k in fleet.keepers], sleep(5)
    for _ in range(10):
        dan.ok("POST", "/v1/node/wake"), dan.ok("POST", "/sync?by=keepers&wait=10"), dan.ok("POST", "/v1/node/sleep"), sleep(0.5)
    lacks = lambda: len(set(ids) - set(dan.ids()))
    if "control" in sys.argv:
        dan.ok("POST", "/v1/node/wake"), until(lambda: not lacks(), 70)
    return not lacks(), f"Dan lacks {lacks()} of 40 kept lines; {dan.brief()}"

launch(case, 178)
