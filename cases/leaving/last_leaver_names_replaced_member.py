#!/usr/bin/env python3
"""Two members. A's machine dies, and its backup is restored on another. Later both leave.
Right: the last cannot know that A's first machine is dead. It keeps its copy, says that it waits for one replaced member, and deletes it at a discard.
With `control` A only restarts, and the last deletes its copy by itself."""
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
    leaving = lambda: b.ok("GET", "/v1/node")["leaving"]
    gone = until(lambda: not leaving(), 20)
    if gone or "control" in sys.argv:
        return gone and "control" in sys.argv, f"the last leaver has {'deleted' if gone else 'kept'} its copy"
    shown = leaving()[0]
    b.ok("DELETE", "?discard=true")
    return (shown["members"], shown["replaced"]) == (1, 1) and not leaving(), f"the last leaver showed {shown}, and after a discard {leaving()}"

launch(case)
