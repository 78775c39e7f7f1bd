#!/usr/bin/env python3
"""Two members meet over a line with a round trip of 4.5 s and no loss, as on a jammed satellite link. One sends a message.
Right: the other gets it within 90 s. With `control` the round trip is 0.5 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from line import switch

def case(net):
    a, b = nodes = [Node(net).start() for _ in range(2)]
    switch(net, nodes)(0.5 if "control" in sys.argv else 4.5, 0)
    b.join(a.create())
    began, id = now(), a.send("hello")
    ok = until(lambda: b.has(id), 90, 1)
    return ok, f"after {now() - began:.0f} s the other {'has' if ok else 'lacks'} the message; {b.brief()}"

launch(case)
