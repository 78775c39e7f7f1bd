#!/usr/bin/env python3
"""Dan keeps 1 MiB. He sleeps through 6 MB, wakes beside Bob, who has joined from now, and gives those up by himself. Bob sends ten short lines. Then Ann, who has everything, comes online.
Right (T2, retention.md: "The oldest messages are trimmed first"): Dan still has the ten newest lines of the channel, and an app that has yet to read them can. With `control` Ann stays away."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, dan, bob) = Node(net), [Node(net).start() for _ in range(4)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell, control = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes], "control" in sys.argv
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann), dan.join(ann, retain_bytes=1 << 20), linked([ann, cay, dan]), chatter(ann, 1, readers=[dan])
    dan.ok("POST", "/sync"), sleep(2), tell("sleep", dan), chatter(ann, 200, 30000, [cay]), sleep(2)
    bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob])
    tell("sleep", ann, cay), sleep(1), tell("wake", dan)
    assert until(lambda: dan.status()["gaps"], 75), "Dan gave nothing up: " + dan.brief()
    ids = {bob.send(f"news {i}") for i in range(10)}
    assert until(lambda: ids <= set(dan.ids()), 20)
    control or tell("wake", ann)
    sleep(25)
    log = dan.log()
    left = len(ids & {m["id"] for m in log})
    return left == 10, f"Dan has {left} of the ten newest lines, and {sum(bool(m.get('late')) for m in log)} older ones marked late; {dan.brief()}"

launch(case, 178)
