#!/usr/bin/env python3
"""No keepers. Dan keeps 1 MiB, and sleeps through 40 confirmed lines and 12 photos. Eve falls asleep after line 30. Bob joins from now between the lines and the photos.
Dan meets only Bob, gives the lines up by himself, and gets the photos, which leave no room for old history. Eve wakes, and Dan's node takes her newest line.
Dan then lifts his limit, and Ann returns with everything. At last Ann and Eve leave.
Right (docs/retention.md): Dan gets all the lines, and as long as he lacks one, some listed gap is still open. With `control` Eve wakes only together with Ann."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    intro, (ann, eve, dan, bob), began = Node(net), [Node(net).start() for _ in range(4)], now()
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes]
    ann.create(introducers=[intro.ip + ":7400"]), eve.join(ann), dan.join(ann, retain_bytes=1 << 20)
    linked([ann, eve, dan]), chatter(ann, 1, readers=[eve, dan]), dan.ok("POST", "/sync"), sleep(2), tell("sleep", dan)
    say = lambda first, last: [sleep(0.1) or ann.send(f"line {i}") for i in range(first, last + 1)]
    ids = say(1, 30)
    assert until(lambda: eve.has(ids[-1]), 10), "Eve did not get the lines"
    tell("sleep", eve)
    ids += say(31, 40)
    sleep(3), bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 12, 50000, [bob], rate=10)
    lacks = lambda: [i + 1 for held in [set(dan.ids())] for i, id in enumerate(ids) if id not in held]
    open_gaps = lambda: len(set(dan.status()["gaps"]) - set(dan.ids()))
    copies = lambda: sum(bool(n.ok("GET", "/v1/node")["leaving"]) for n in (ann, eve))
    tell("sleep", ann), sleep(1), tell("wake", dan)
    assert until(lambda: dan.status()["gaps"] and dan.status()["messages"] > 12, 80), "Dan gave nothing up: " + dan.brief()
    sleep(4)
    if "control" not in sys.argv:
        tell("wake", eve), until(lambda: dan.has(ids[29]), 15), sleep(3)
    before = len(lacks())
    dan.join(dan, retain_bytes=0), tell("wake", ann, eve)
    until(lambda: not lacks(), 35, 1), sleep(max(0, began + 65 - now()))  # leavers believe an introducer only after its first minute
    beside, sync = len(lacks()), dan.call("POST", "/sync?wait=10")[0]
    ann.ok("DELETE", ""), eve.ok("DELETE", ""), until(lambda: not copies(), 20, 1)
    return not lacks(), (f"Dan lacked {before} of 40 lines under his limit, and {beside} without it beside the holders, where his Sync got {sync}; after they left he lacks {lacks()}, "
                         f"they have {copies()} copies, and {open_gaps()} of his {len(dan.status()['gaps'])} listed gaps have not come; {dan.brief()}")

launch(case, 178)
