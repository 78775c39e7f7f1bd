#!/usr/bin/env python3
"""F moves to a new machine with a backup, recovers there, writes, and is switched off. The old machine is started once more, only to leave the
channel. The two never run together. A sends messages, which B confirms, and both leave. The new machine is switched on.
Right: all holders have left while a member was away, so the last keeps its copy until that member has it.
With `control` the new machine is restarted once before it is switched off."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b, old = net.members(3)
    chatter(a, 3, readers=[b, old]), sleep(2)
    net.inside(old.ns, lambda: sh(net.binary, "backup", "--dir", old.dir, old.dir + ".tar"))
    old.kill()
    f = Node(net)
    f.channel = old.channel
    os.mkdir(f.dir, 0o700), sh("tar", "-xf", old.dir + ".tar", "-C", f.dir), f.start()
    hello = until(lambda: f.post("hello from my new phone")[1].get("id"), 90)
    assert hello and f.state(hello, 30) == "confirmed"
    if "control" in sys.argv:
        f.kill(), f.start()
    linked([a, b, f]), sleep(3), f.kill()
    old.start(), linked([a, b, old]), old.ok("DELETE", "")
    assert until(lambda: not old.ok("GET", "/v1/node")["leaving"], 30)
    ids = [a.send(f"the last word {i}") for i in range(5)]
    assert all(a.state(id, wait=30) == "confirmed" for id in ids)
    a.ok("DELETE", ""), sleep(3), b.ok("DELETE", ""), sleep(3)
    leaving = [len(m.ok("GET", "/v1/node")["leaving"]) for m in (a, b)]
    f.start()
    until(lambda: set(ids) <= set(f.ids()), 40, 1)
    lost = set(ids) - set(f.ids())
    copies = [p for p in glob.glob(net.folder + "/n?/**", recursive=True) if os.path.isfile(p) and b"the last word 0" in stored(p)]
    return not lost, f"F lacks {len(lost)} of 5 confirmed messages; A and B still leaving: {leaving}; files on any disk that hold the first: {len(copies)}; F: {f.brief()}"

launch(case)
