#!/usr/bin/env python3
"""A is backed up in a channel of two, which then grows to twenty. A is restored at another address. Everybody is online.
Right: it sends again soon after it has been linked for 40 s. With `control` the channel grows only to three."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(a, 3, readers=[b]), sleep(2)
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar"))
    for _ in range(1 if "control" in sys.argv else 18):
        Node(net).start().join(b)
    sleep(45), a.kill()
    restored = Node(net)
    restored.channel = a.channel
    os.mkdir(restored.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", restored.dir), restored.start()
    began = now()
    sent = until(lambda: restored.post("back again")[0] == 200, 120)
    return sent, f"after {now() - began:.0f} s a send gives {restored.post('back again')}; {restored.brief()}"

launch(case)
