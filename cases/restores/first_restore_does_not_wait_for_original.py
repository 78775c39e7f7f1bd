#!/usr/bin/env python3
"""Two members. A makes a channel and is backed up, and then B joins. A's machine dies, and the backup is restored once, at another address. B is online.
Right: A sends again once it has been linked for 40 s, since there is no other member. With `control` the backup is made after B has joined.
With `release=PATH` both run that program, c127f9f, until after that later backup, and are then upgraded.
With `power` A's log ends in a block of zeros once after that later backup, as after a power loss, and A restarts twice."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, release = net.binary, [os.path.abspath(arg[8:]) for arg in sys.argv if arg.startswith("release=")]
    net.binary, tar, early = (release or [new])[0], net.folder + "/a.tar", len(sys.argv) == 2
    backup = lambda: net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, tar))
    a, b = Node(net).start().create(), Node(net).start()
    if early:
        sleep(5), backup()
    b.join(a), linked([a, b]), chatter(a, 3, readers=[b]), sleep(2)
    if not early:
        backup()
    net.binary = new
    if release:
        a.kill(), a.start(), b.kill(), b.start()
    if "power" in sys.argv:
        a.kill()
        with open(a.file("*.log"), "ab") as f:
            f.write(bytes(4096))
        a.start(), sleep(7), a.kill(), a.start()
    linked([a, b]), sleep(3), a.kill()
    restored = Node(net)
    os.mkdir(restored.dir, 0o700), sh("tar", "-xf", tar, "-C", restored.dir)
    restored.start().join(b)  # only for B's address
    began = now()
    sent = until(lambda: restored.post("back again")[0] == 200, 70)
    return sent, f"after {now() - began:.0f} s a send gives {restored.post('back again')}; {restored.brief()}"

launch(case)
