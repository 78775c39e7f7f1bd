#!/usr/bin/env python3
"""K and F keep everything, and P has a disk budget of 1 MB. F is off. K sends a message, which P confirms, and leaves while P still holds it.
F returns once P's budget has trimmed it.
Right: K keeps its copy until F has it, and then deletes it. With `control` P has no limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    k, p, f = nodes = net.members(3)
    if "control" not in sys.argv:
        p.ok("PUT", "/v1/node/disk-budget", {"bytes": 1 << 20})
    chatter(k, 1, readers=nodes), f.kill()
    id = k.send("the door code is 4711")
    if k.state(id, wait=30) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    chatter(k, 3, readers=[p]), until(lambda: not k.status()["outbox"], 20), k.ok("DELETE", "")
    if not p.has(id):
        raise RuntimeError("the message expired before K left")
    leaving = lambda: bool(k.ok("GET", "/v1/node")["leaving"])
    sleep(3)
    g = Node(net).start().join(p, from_now=True)
    g.ok("POST", "/sync", timeout=40), chatter(p, 40, 50000, [g], 10), until(lambda: not p.has(id), 10, 1)
    waited = leaving()
    f.start()
    got = bool(until(lambda: f.has(id), 60, 1))
    ended = bool(until(lambda: not leaving(), 30, 1))
    return got and ended, f"F has the message: {got}; K waited for it: {waited}, and has deleted its copy: {ended}; F: {f.brief()}"

launch(case, 170)
