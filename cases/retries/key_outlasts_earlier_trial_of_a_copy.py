#!/usr/bin/env python3
"""A backup is tried out on a second machine for 8 s, which writes nothing and then leaves the channel for good. Later the original leaves and joins again, is backed up, sends under a key,
and is restored once, at its own address. Right: the retry returns the first ID. With `control` there was no trial."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from backups import backup, restore

def case(net):
    b, a = net.members(2)
    chatter(a, 3, readers=[b]), sleep(3)
    leave = lambda n: (n.ok("DELETE", ""), until(lambda: not n.ok("GET", "/v1/node")["leaving"], 30))
    if "control" not in sys.argv:
        trial = restore(Node(net), backup(a), a.channel)
        sleep(8), leave(trial), trial.kill()
    leave(a), a.join(b)
    assert until(lambda: not a.status()["recovering"], 60)
    sleep(2)
    tar = backup(a)
    assert a.state(first := a.send("pay 10", "order-17"), 30) == "confirmed"
    a.kill(), restore(a, tar, a.channel)
    status, reply = until(lambda: (r := a.post("pay 10", "order-17"))[0] != 429 and r, 80)
    return reply.get("id") == first, f"the retry of {first[:12]} gives {status} {reply}"

launch(case)
