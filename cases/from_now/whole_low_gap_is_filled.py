#!/usr/bin/env python3
"""Cay sleeps through 60 lines. Dan joins from now, syncs and sleeps. Cay then writes 20 lines of 3 KB, which Ann confirms, and Bob joins from now. Dan wakes while only Bob is online, and gives them up by himself.
Then Ann and Cay are back, and stay. Right (E4, B4): Dan gets the 20 lines, which were written after he joined. With `control` Cay is not behind when she writes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, dan, bob) = Node(net), [Node(net).start() for _ in range(4)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell, control = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes], "control" in sys.argv
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann), linked([ann, cay]), chatter(ann, 1, readers=[cay])
    control or tell("sleep", cay)
    chatter(ann, 60), sleep(2), dan.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[dan]), sleep(2), tell("sleep", dan)
    ids = [cay.send(payload(f"line {i}", 3000)) for i in range(20)]
    tell("wake", cay)
    assert cay.state(ids[-1], 30) == "confirmed"
    sleep(2), bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob])
    tell("sleep", ann, cay), sleep(1), tell("wake", dan)
    assert until(lambda: dan.status()["missing"] or dan.status()["gaps"], 75), "Dan noticed nothing: " + dan.brief()
    sleep(3), tell("wake", ann, cay)
    assert until(lambda: len(dan.status()["neighbours"]) > 1, 20), "Dan met no holder"
    cay.send("back again")
    lacks = lambda: len(set(ids) - set(dan.ids()))
    until(lambda: not lacks(), 45)
    return not lacks(), f"linked to their holders, Dan lacks {lacks()} of 20 lines written after his join; his Sync gets {dan.call('POST', '/sync?wait=5')[0]}; {dan.brief()}"

launch(case, 178)
