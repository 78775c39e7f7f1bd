#!/usr/bin/env python3
"""Some member was once restored. Another is backed up, then leaves while offline and joins again before the leave has ended. Later it dies, and its backup is restored at a new address.
Right: all other members are online, so the recovery ends. With `control` the first member was never restored."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from backups import backup, restore

def case(net):
    b, other, a = net.members(3)
    chatter(a, 3, readers=[b, other]), sleep(3)
    if "control" not in sys.argv:
        tar = backup(other)
        other.kill(), restore(other, tar, other.channel)
        assert until(lambda: not other.status()["recovering"], 60)
    tar = backup(a)
    net.isolate("off", a), a.send("bye"), a.ok("DELETE", ""), sleep(1), a.join(b), net.heal("off"), sleep(10), a.kill()
    a = restore(Node(net), tar, a.channel)
    sent = until(lambda: a.post("hello", "key")[0] == 200, 90)
    return sent, f"90 s after the restore a send gives {a.post('hello', 'key')}"

launch(case)
