#!/usr/bin/env python3
"""Dan keeps 30 days. While the keepers are down he meets only a newcomer, and gives up 3 MB by himself. The keepers return. Dan, at 500 kbit/s, now wakes for 5 s after each of eight short lines, which follow
nothing that he waits for. Right (M4, Y4): each wake brings its line. With `control` his line is fast."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, dan, bob) = Node(net), [Node(net).start() for _ in range(4)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell, control = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes], "control" in sys.argv
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann)
    fleet = Fleet(net)
    fleet.attach(ann), dan.join(ann, retain_seconds=30 * 86400), linked([ann, cay, dan]), chatter(ann, 1, readers=[dan])
    dan.ok("POST", "/sync"), sleep(2), tell("sleep", dan), chatter(ann, 300, 10000, [cay], rate=100)
    assert kept(ann, ann.send("the last"))
    ids = set(ann.ids())
    sleep(2), bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob])
    tell("sleep", ann, cay), [k.kill() for k in fleet.keepers], tell("wake", dan)
    assert until(lambda: dan.status()["gaps"], 80), "Dan gave nothing up: " + dan.brief()
    sleep(2), tell("sleep", dan), [fleet.start(k) for k in fleet.keepers], sleep(5)
    control or sh("tc", "qdisc", "add", "dev", f"v{dan.n}", "root", "tbf", "rate", "500kbit", "burst", "16k", "latency", "200ms")
    got, syncs = 0, []
    for i in range(8):
        assert kept(bob, id := bob.send(f"news {i}"))
        tell("wake", dan), syncs.append(dan.call("POST", "/sync?wait=5")[0]), tell("sleep", dan), sleep(1)
        got += dan.has(id)
    return got >= 7, f"{got} of 8 wakes brought the new line; Syncs: {syncs}; {dan.brief()}"

launch(case, 178)
