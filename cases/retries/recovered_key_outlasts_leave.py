#!/usr/bin/env python3
"""A node sends under a key, is restored from an earlier backup, and knows the key again from its message. It leaves, and joins again from now.
Right: the keys of its last 10,000 confirmed messages work "in the log or not" (storage.md, Joining again), so the retry returns the first ID.
control: the backup is made after the send."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    b, a = net.members(2)
    backup = lambda: net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar"))
    backup()
    assert a.state(first := a.send("pay Bob 10", "order-17"), 30) == "confirmed"
    "control" in sys.argv and (sleep(1), backup())
    a.kill(), shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", a.dir), a.start()
    assert until(lambda: not a.status()["recovering"], 80)
    assert a.send("pay Bob 10", "order-17") == first and a.state(first, 30) == "confirmed"
    chatter(b, 5, readers=[a], rate=5), a.ok("DELETE", "")
    assert until(lambda: not a.ok("GET", "/v1/node")["leaving"], 40)
    a.join(b, from_now=True)
    again = until(lambda: a.post("pay Bob 10", "order-17")[1].get("id"), 90)
    assert until(lambda: b.has(again), 30)
    return again == first, f"B has the text {sum(base64.b64decode(m['payload']) == b'pay Bob 10' for m in b.log())} time(s)"

launch(case)
