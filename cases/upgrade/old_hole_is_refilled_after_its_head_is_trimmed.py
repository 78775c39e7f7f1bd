#!/usr/bin/env python3
"""SKEIN SEVENTH_RELEASE. All run that release. Dan keeps 1 MiB, gives up 40 lines by himself, and then takes line 30 alone from a laggard, with no gap for what it cites.
The channel goes on, so that he trims line 30. He upgrades and lifts his limit, beside members that have everything.
Right (docs/retention.md: a member asks for what it lacks when its limit is raised): he gets all the lines. With `control` he upgrades before he has trimmed line 30."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *


def case(net):
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    intro, (ann, eve, dan, bob), had = Node(net), [Node(net).start() for _ in range(4)], set()
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes]
    ann.create(introducers=[intro.ip + ":7400"]), eve.join(ann), dan.join(ann, retain_bytes=1 << 20)
    linked([ann, eve, dan]), chatter(ann, 1, readers=[eve, dan]), dan.ok("POST", "/sync"), sleep(2), tell("sleep", dan)
    say = lambda count: [sleep(0.1) or ann.send(f"line {i}") for i in range(count)]
    ids = say(30)
    assert until(lambda: eve.has(ids[-1]), 10), "Eve did not get the lines"
    tell("sleep", eve)
    ids += say(10)
    sleep(3), bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 12, 50000, [bob], rate=10)
    tell("sleep", ann), sleep(1), tell("wake", dan)
    assert until(lambda: dan.status()["gaps"] and dan.status()["messages"] > 12, 80), "Dan gave nothing up"
    sleep(4), tell("wake", eve)
    assert until(lambda: dan.has(ids[29]), 15), "Dan did not take line 30"
    lacks = lambda: had.update(dan.ids()) or len(set(ids) - had)
    sleep(3), lacks()
    if "control" not in sys.argv:
        chatter(bob, 25, 50000, [dan], rate=5)
        assert until(lambda: not dan.has(ids[29]), 20), "Dan did not trim line 30"
    net.binary = new
    dan.kill(), dan.start(), sleep(6), dan.join(dan, retain_bytes=0), tell("wake", ann, eve)
    until(lambda: not lacks(), 40, 1)
    return not lacks(), f"Dan has never had {lacks()} of the 40 lines; {len(set(dan.status()['gaps']) - had)} listed gaps have not come, and Sync gets {dan.call('POST', '/sync?wait=10')[0]}"


launch(case)
