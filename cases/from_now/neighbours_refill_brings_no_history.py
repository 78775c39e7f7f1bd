#!/usr/bin/env python3
"""Four readers keep 30 days. They sleep while three authors write 1,000 short lines each, wake beside Bob, who has joined from now, and give that up by themselves.
Then two authors come online, and the readers fetch their gap. Right (T1): Bob, who has no gap, still skips the history. With `control` the readers sleep again first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, gus, bob, *readers) = Node(net), [Node(net).start() for _ in range(8)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes]
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann), gus.join(ann)
    [n.join(ann, retain_seconds=30 * 86400) for n in readers]
    linked([ann, cay, gus, *readers]), chatter(ann, 1, readers=readers), [n.ok("POST", "/sync") for n in readers], sleep(2), tell("sleep", *readers)
    [t.join() for t in [net.spawn(chatter, n, 1000, 200) for n in (ann, cay, gus)]]
    assert until(lambda: all(n.status()["messages"] == 3001 for n in (ann, cay, gus)), 30), "the history did not spread"
    bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob])
    tell("sleep", ann, cay, gus), sleep(1), tell("wake", *readers)
    assert until(lambda: all(n.status()["gaps"] for n in readers), 75), "a reader gave nothing up"
    before = len(bob.ids())
    "control" in sys.argv and tell("sleep", *readers)
    tell("wake", ann, cay), sleep(15)
    got = len(bob.ids()) - before
    return got < 100, f"Bob had {before} messages, and got {got} more of the 3,001 from before his join; {bob.brief()}"

launch(case, 178)
