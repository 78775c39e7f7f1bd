#!/usr/bin/env python3
"""No keepers. Ann posts an album of 40 photos of 50 KB, and Eve falls asleep right after it. Ann writes 600 more lines, 270 of them each after a pause, as in any quiet chat (a restart
stands in for the pause). Dan then joins from now and keeps 1 MiB. He gets ten new lines. Ann sleeps, and Eve wakes. Dan has given nothing up.
Right (docs/retention.md: "The oldest messages are trimmed first"): Dan still has the ten newest lines, and does not download the album, which precedes his join.
With `control` the lines are written without pauses. With `unlimited` Dan has no byte limit, and must get at most one photo."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    intro, (ann, eve, dan) = Node(net), [Node(net).start() for _ in range(3)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes]
    ann.create(introducers=[intro.ip + ":7400"]), eve.join(ann), linked([ann, eve])
    chatter(ann, 40, 50000, [eve], rate=10), sleep(1), tell("sleep", eve)
    album = set(ann.ids())
    for i in range(600):
        ann.send(f"line {i}")
        if i < 270 and "control" not in sys.argv:
            ann.kill(), ann.start()
    assert until(lambda: ann.status()["messages"] == 640, 30), "Ann did not publish her lines: " + ann.brief()
    sleep(3), dan.join(ann, from_now=True, retain_bytes=0 if "unlimited" in sys.argv else 1 << 20).ok("POST", "/sync?wait=30", timeout=40)
    ids = {ann.send(f"news {i}") for i in range(10)}
    assert until(lambda: ids <= set(dan.ids()), 20), "Dan did not get the news"
    sleep(2), tell("sleep", ann), tell("wake", eve)
    assert until(lambda: any(n["addr"].startswith(eve.ip + ":") for n in dan.status()["neighbours"]), 30), "Dan did not meet Eve"
    until(lambda: album <= set(dan.ids()) or not ids & set(dan.ids()), 20, 1), sleep(2)
    log = set(dan.ids())
    left, photos = len(ids & log), len(album & log)
    return left == 10 and photos <= 1, f"Dan has {left} of the ten newest lines, and {photos} photos from before his join; he has trimmed {dan.status()['trimmed']} messages; {dan.brief()}"

launch(case, 178)
