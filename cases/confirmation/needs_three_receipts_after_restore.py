#!/usr/bin/env python3
"""Four members. One is backed up, and then sends a message while two others are out of reach. It is restored before that is confirmed,
and gets the message back from the one member that has it.
Right (docs/promises.md): when it says confirmed, three others have the message, or it has asked for 10 s.
With `control` it is restarted and not restored."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b, c, d = nodes = net.members(4)
    chatter(a, 1, readers=nodes), sleep(2)
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar"))
    net.cut("outage", [a, b], [c, d])
    began, id = now(), a.send("hello")
    if not until(lambda: b.has(id), 3):
        raise RuntimeError("the message did not arrive")
    a.kill()
    if "control" not in sys.argv:
        shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", a.dir)
    a.start()
    if not until(lambda: a.state(id) == "confirmed", 90):
        return False, "the message was not confirmed"
    took, holders = now() - began, sum(n.has(id) for n in (b, c, d))
    return holders == 3 or took > 9, f"confirmed {took:.2f} s after the send, with {holders} of the 3 other members holding it"

launch(case)
