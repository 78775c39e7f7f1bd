#!/usr/bin/env python3
"""A node is backed up, joins a channel, and sends under a key. It is restored from the backup, joins again, and syncs, so the message is in its log.
Right: a restored folder knows its keys again once their messages are in its log, so a retry returns the first ID.
With `control` the backup is made just after the join."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = Node(net).start(), Node(net).start().create()
    if "control" in sys.argv:
        a.join(b)
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar"))
    a.join(b), linked([a, b])
    first, key = a.send("pay Bob 10", "order-17"), a.key
    assert a.state(first, 30) == "confirmed"
    a.kill(), shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", a.dir)
    a.start().join(b)
    assert a.key == key and until(lambda: a.has(first), 30)
    again = until(lambda: a.post("pay Bob 10", "order-17")[1].get("id"), 90)
    assert until(lambda: b.has(again), 30)
    return again == first, f"the first send gave {first[:10]}, the retry {again[:10]}; B has {len(b.log())} message(s)"

launch(case)
