#!/usr/bin/env python3
"""Eve joins from now while offline. Cay, who has slept through 20 lines, then sends five, which Ann confirms. Dan (30 days) sleeps through those, meets only a later newcomer, and gives them up.
Eve's first contact is Dan. Then Ann and Cay are back. Right (E4, B8, T6): Eve gets the five, or at least reports a gap. With `control` Dan does not meet the newcomer."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, dan, bob) = Node(net), [Node(net).start() for _ in range(4)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann)
    dan.join(ann, retain_seconds=30 * 86400), linked([ann, cay, dan]), chatter(ann, 1, readers=[cay, dan])
    tell = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes]
    tell("sleep", cay), chatter(ann, 20, readers=[dan]), sleep(5)
    eve = Node(net).start()
    tell("sleep", eve), eve.join(dan, from_now=True), tell("sleep", dan), sleep(2)
    ids = [cay.send(f"line {i}") for i in range(5)]
    tell("wake", cay)
    assert cay.state(ids[-1], 30) == "confirmed"
    sleep(2), bob.join(ann, from_now=True), bob.ok("POST", "/sync"), chatter(ann, 1, readers=[bob]), tell("sleep", ann, cay)
    if "control" not in sys.argv:
        tell("wake", dan)
        assert until(lambda: dan.status()["missing"] or dan.status()["gaps"], 75), "Dan noticed nothing: " + dan.brief()
        dan.ok("POST", "/give-up")
    sleep(2), tell("sleep", bob), tell("wake", dan, eve)
    until(lambda: eve.status()["floor"], 10), sleep(2), tell("wake", ann, cay)
    assert until(lambda: len(eve.status()["neighbours"]) > 1, 20), "Eve met no holder"
    chatter(ann, 1, readers=[eve])
    lacks = lambda: len(set(ids) - set(eve.ids()))
    until(lambda: not lacks(), 40)
    status = eve.status()
    return not lacks() or bool(status["gaps"] or status["missing"]), (f"linked to their holders, Eve lacks {lacks()} of 5 lines written after her join; unverified: {status.get('unverified')}; "
        f"her Sync gets {eve.call('POST', '/sync?wait=5')[0]}; {eve.brief()}")

launch(case, 178)
