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
    status, reply = until(lambda: (r := a.post("pay Bob 10", "order-17"))[0] != 429 and r, 90)
    assert until(lambda id=a.send("afterwards"): b.has(id), 30)
    named, count = status == 200 and reply["id"] == first, len(b.log()) - 1
    return named and count == 1, f"the retry gave {status}, with the first ID: {named}; B has the text {count} time(s)"

launch(case)
