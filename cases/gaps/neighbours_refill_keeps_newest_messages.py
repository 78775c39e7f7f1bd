#!/usr/bin/env python3
"""Two readers keep 1 MiB, and two keep 30 days. They sleep while three authors write 2 MB each, wake beside Bob, who has joined from now, and give that up by themselves.
Bob sends ten short lines. Then two authors come online. Right (T2; retention.md: the oldest messages are trimmed first, and history returns only while the log is under
half of its limit): the small readers still have the ten newest lines of the channel. With `control` all four keep 1 MiB."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, gus, bob, *readers) = Node(net), [Node(net).start() for _ in range(8)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell, small = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes], readers if "control" in sys.argv else readers[:2]
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann), gus.join(ann)
    [n.join(ann, retain_bytes=1 << 20) if n in small else n.join(ann, retain_seconds=30 * 86400) for n in readers]
    linked([ann, cay, gus, *readers]), chatter(ann, 1, readers=readers), [n.ok("POST", "/sync") for n in readers], sleep(2), tell("sleep", *readers)
    [t.join() for t in [net.spawn(chatter, n, 200, 10000) for n in (ann, cay, gus)]]
    assert until(lambda: all(n.status()["messages"] == 601 for n in (ann, cay, gus)), 30), "the history did not spread"
    bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob])
    tell("sleep", ann, cay, gus), sleep(1), tell("wake", *readers)
    assert until(lambda: all(n.status()["gaps"] for n in readers), 75), "a reader gave nothing up"
    ids = {bob.send(f"news {i}") for i in range(10)}
    assert until(lambda: all(ids <= set(n.ids()) for n in readers), 45)
    tell("wake", ann, cay), sleep(12)
    left = [len(ids & set(n.ids())) for n in small]
    return min(left) == 10, f"the small readers have {left} of the ten newest lines, and {[sum(bool(m.get('late')) for m in n.log()) for n in small]} older ones marked late"

launch(case, 178)
