#!/usr/bin/env python3
"""No loss. K and F keep everything, and P keeps 3 s of history. F's phone is switched off. K sends messages, which P confirms and then trims,
so K has the only copy. K leaves, awake and linked. F is switched on again.
Right (docs/promises.md, Saved; docs/limits.md: "A leaver keeps its copy until a member that stays has it"): the only holder has left while F
was away, so it keeps its copy until F has it, and F gets every confirmed message. With `control` K leaves only once F is back."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    k, f = net.members(2)
    p = Node(net).start().join(k, retain_seconds=3)
    linked([k, f, p]), chatter(k, 1, readers=[f, p]), sleep(3), f.kill()
    ids = [k.send(f"the last word {i}") for i in range(5)]
    if any(k.state(id, wait=30) != "confirmed" for id in ids):
        raise RuntimeError("the messages were not confirmed")
    if not until(lambda: not p.ids() and len(k.status()["neighbours"]) == 1, 60, 0.5):
        raise RuntimeError("P did not trim, or K did not notice that F is away")
    control = "control" in sys.argv[2:]
    control or k.ok("DELETE", ""), sleep(3)
    leaving = len(k.ok("GET", "/v1/node")["leaving"])
    f.start()
    until(lambda: set(ids) <= set(f.ids()), 60, 1)
    control and k.ok("DELETE", "")
    lost = set(ids) - set(f.ids())
    copies = [x for x in glob.glob(net.folder + "/n?/**", recursive=True) if os.path.isfile(x) and b"the last word 0" in stored(x)]
    return not lost, f"F lacks {len(lost)} of 5 confirmed messages; K still leaving when F returned: {leaving}; files on any disk that hold the first: {len(copies)}; F: {f.brief()}"

launch(case)
