#!/usr/bin/env python3
"""While Dan sleeps, Ann sends 20 lines, Cay joins from now, Ann sends 20 more, and Bob joins from now. Ann goes for good. Dan wakes beside Bob alone, his app gives up what is missing, and he is synced.
Then Cay, who holds the later 20, comes online. Right (M5, retention.md: the node has stopped waiting for a gap "and for any earlier history" that it follows): nothing is missing again, and Dan's Sync
succeeds. With `control` Cay stays away."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, dan, bob) = Node(net), [Node(net).start() for _ in range(4)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell, control = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes], "control" in sys.argv
    ann.create(introducers=[intro.ip + ":7400"]), dan.join(ann), linked([ann, dan]), chatter(ann, 1, readers=[dan])
    dan.ok("POST", "/sync"), sleep(2), tell("sleep", dan), chatter(ann, 20), sleep(3)
    cay.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 20, readers=[cay]), sleep(2)
    bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob])
    tell("sleep", ann, cay), sleep(1), tell("wake", dan)
    assert until(lambda: dan.status()["missing"], 75), "Dan noticed nothing: " + dan.brief()
    dan.ok("POST", "/give-up"), sleep(2), dan.ok("POST", "/sync?wait=10")
    control or tell("wake", cay)
    until(lambda: dan.status()["missing"], 60), sleep(10)
    sync = dan.call("POST", "/sync?wait=10")[0]
    return sync == 204 and not dan.status()["missing"], f"Dan was synced after his give-up; now his Sync gets {sync}; {dan.brief()}"

launch(case, 178)
