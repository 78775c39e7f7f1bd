#!/usr/bin/env python3
"""A is backed up, and then joins a channel. Its machine dies, and the backup is restored on another, which joins again and sends.
Later B is restored from a backup. Every device that exists is online.
Right: "a folder that has been put back marks every other name of its origin as replaced" (protocol.md), so B sends again after 40 s (U5).
control: A's backup is made just after the join."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    def backup(n):
        net.inside(n.ns, lambda: sh(net.binary, "backup", "--dir", n.dir, n.dir + ".tar"))
    def restore(old):
        new = Node(net)
        old.kill(), os.mkdir(new.dir, 0o700), sh("tar", "-xf", old.dir + ".tar", "-C", new.dir)
        new.channel = old.channel
        return new.start()
    a, b = Node(net).start(), Node(net).start().create()
    backup(a), a.join(b), linked([a, b]), chatter(a, 1, readers=[b]), sleep(2)
    "control" in sys.argv and backup(a)
    a = restore(a).join(b)
    assert until(lambda: a.post("on the new machine")[0] == 200, 70)
    sleep(3), backup(b)
    b, began = restore(b), now()
    sent = until(lambda: b.post("back again")[0] == 200, 90)
    return sent, f"after {now() - began:.0f} s a send gives {b.post('back again')}; {b.brief()}"

launch(case)
