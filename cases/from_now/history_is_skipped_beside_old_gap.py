#!/usr/bin/env python3
"""Dan once gave up 20 lines, all of which have come since, and then got 300 more. Eve joins from now with his invite while nobody is online. Then Dan's node starts.
Right (T1): she skips the history. With `control` Dan has never given anything up."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, dan, bob) = Node(net), [Node(net).start() for _ in range(4)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell, control = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes], "control" in sys.argv
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann), dan.join(ann, retain_seconds=30 * 86400), linked([ann, cay, dan]), chatter(ann, 1, readers=[dan])
    dan.ok("POST", "/sync"), sleep(2), tell("sleep", dan), chatter(ann, 20, readers=[cay]), sleep(2)
    bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob])
    if not control:
        tell("sleep", ann, cay), sleep(1), tell("wake", dan)
        assert until(lambda: dan.status()["gaps"], 75), "Dan gave nothing up: " + dan.brief()
    tell("wake", ann, cay, dan), chatter(ann, 300, 10000, [dan]), sleep(5)
    invite = dan.invite()
    tell("sleep", ann, cay, bob), dan.proc.terminate(), dan.proc.wait()
    eve = Node(net).start().join(invite, from_now=True)
    sleep(3), dan.start(), eve.ok("POST", "/sync?wait=60", timeout=70), sleep(3)
    return len(eve.ids()) < 10, f"Eve, who joined from now, got {len(eve.ids())} older messages; {eve.brief()}"

launch(case, 178)
