#!/usr/bin/env python3
"""A host is alone online. A program joins from now, sends one line, and exits 0.3 s later. Then another member comes online.

Right: the host can sync. It has either been given the line, or was not told to wait for it. With `control` the program stays 2 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(a, 5, readers=[b]), b.proc.terminate(), b.proc.wait()
    assert until(lambda: not a.status()["neighbours"], 20)
    n = Node(net).start()
    net.isolate("slow", n), n.join(a, from_now=True)  # on a real line the send is on disk before the link is up
    said = n.send("hello")
    net.heal("slow")
    assert until(lambda: n.status()["neighbours"], 30, 0.01)
    sleep(2 if "control" in sys.argv else 0.3), n.proc.terminate(), n.proc.wait()
    b.start(), linked([a, b])
    synced = a.call("POST", "/sync?wait=60", timeout=70)[0]
    return synced == 204, f"the host's sync gave {synced}; it has the line: {a.has(said)}; synced={a.status()['synced']} {a.brief()}"

launch(case)
