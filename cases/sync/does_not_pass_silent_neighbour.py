#!/usr/bin/env python3
"""Three members. C drops out of coverage and writes a message. A, which still lists C as a neighbour, calls Sync, and C is back 3.5 s later.
Right (docs/promises.md, Up to date): Sync fails, or A has the message. With `control` C is back after 1 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b, c = net.members(3)
    chatter(a, 3, readers=[b, c]), sleep(3), net.isolate("tunnel", c)
    id = c.send("written in a tunnel")
    if len(a.status()["neighbours"]) != 2:
        raise RuntimeError("the link ended too soon")
    net.spawn(lambda: (sleep(1 if "control" in sys.argv[2:] else 3.5), net.heal("tunnel")))
    began = now()
    status = a.call("POST", "/sync?wait=30", timeout=40)[0]
    took, has = now() - began, a.has(id)
    return status != 204 or has, f"Sync gave {status} after {took:.1f} s, and A {'has' if has else 'lacks'} C's message"

launch(case)
