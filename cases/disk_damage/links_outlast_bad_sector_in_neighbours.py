#!/usr/bin/env python3
"""The creator of a channel with no introducer has 5 saved messages that nobody else has. A bad sector hits `ID.neighbours`, so the operator copies the folder to another
machine with zeros in its place, as storage.md says. The other member is online at its old address, which the folder's roll still has.
Right: they link, and that member gets the 5. With `control` nothing is damaged."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(a, 20, readers=[b]), sleep(3), b.proc.terminate(), b.proc.wait()
    ids = [a.send(f"saved {i}") for i in range(5)]
    sleep(2), a.proc.terminate(), a.proc.wait()
    new = Node(net)
    new.channel, name = a.channel, f"{new.dir}/channels/{a.channel}"
    sh("cp", "-a", a.dir, new.dir)
    if "control" not in sys.argv:
        with open(name + ".neighbours", "r+b") as f:
            f.write(bytes(min(4096, os.path.getsize(f.name))))
    with open(name + ".settings", "rb") as f:
        assert b.ip.encode() in f.read()
    b.start(), new.start(), until(lambda: set(ids) <= set(b.ids()), 75, 1)
    got = len(set(ids) & set(b.ids()))
    return got == 5, f"the other member has {got} of 5; the moved node has {new.brief()}"

launch(case)
