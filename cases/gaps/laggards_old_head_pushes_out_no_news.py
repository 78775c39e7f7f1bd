#!/usr/bin/env python3
"""No keepers. Dan keeps 1 MiB, and sleeps through an album of 40 photos of 50 KB and 270 later lines. Each line is written after a pause, as in any quiet chat (a restart of the
author stands in for the pause). Eve falls asleep right after the album. Bob joins from now. Dan meets only Bob, gives the history up by himself, and gets ten new lines. Then Eve wakes.
Right (docs/retention.md: "Old messages must not push out new ones"): Dan still has the ten newest lines, and no more history than fits into half of his limit.
With `control` the 270 lines are written without pauses."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    intro, (ann, eve, dan, bob) = Node(net), [Node(net).start() for _ in range(4)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes]
    ann.create(introducers=[intro.ip + ":7400"]), eve.join(ann), dan.join(ann, retain_bytes=1 << 20)
    linked([ann, eve, dan]), chatter(ann, 1, readers=[eve, dan]), dan.ok("POST", "/sync"), sleep(2), tell("sleep", dan)
    chatter(ann, 40, 50000, [eve], rate=10), sleep(1), tell("sleep", eve)
    for i in range(270):
        ann.send(f"line {i}")
        if "control" not in sys.argv:
            ann.kill(), ann.start()
    assert until(lambda: ann.status()["messages"] == 311, 30), "Ann did not publish her lines: " + ann.brief()
    sleep(3), bob.join(ann, from_now=True).ok("POST", "/sync?wait=30", timeout=40), chatter(ann, 1, readers=[bob])
    tell("sleep", ann), sleep(1), tell("wake", dan)
    assert until(lambda: dan.status()["gaps"], 75), "Dan gave nothing up: " + dan.brief()
    ids = {bob.send(f"news {i}") for i in range(10)}
    assert until(lambda: ids <= set(dan.ids()), 20), "Dan did not get the news"
    sleep(3), tell("wake", eve), until(lambda: not ids & set(dan.ids()), 20, 1), sleep(2)
    log = dan.log()
    left = len(ids & {m["id"] for m in log})
    return left == 10, f"Dan has {left} of the ten newest lines, and {sum(bool(m.get('late')) for m in log)} older messages marked late; he has trimmed {dan.status()['trimmed']}; {dan.brief()}"

launch(case, 178)
