#!/usr/bin/env python3
"""Two members. A's machine dies, and its backup is restored on another. Later both leave.
Right: the last deletes its copy, since nobody is left. With `control` A only restarts."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(a, 3, readers=[b]), sleep(2)
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar")), a.kill()
    if "control" not in sys.argv:
        tar, a = a.dir + ".tar", Node(net)
        a.channel = b.channel
        os.mkdir(a.dir, 0o700), sh("tar", "-xf", tar, "-C", a.dir)
    a.start(), linked([a, b]), sleep(3), a.ok("DELETE", ""), sleep(3), b.ok("DELETE", "")
    gone = until(lambda: not b.ok("GET", "/v1/node")["leaving"], 20)
    return gone, f"the last leaver has {'deleted' if gone else 'kept'} its copy"

launch(case)
