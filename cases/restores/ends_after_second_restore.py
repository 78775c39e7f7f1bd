#!/usr/bin/env python3
"""Two members. A is backed up, and the backup is restored on a second machine, which dies after a few seconds, and then on a third, which works.
Later A is backed up there and restored, or with `other` B is. Right: it sends again once it has been linked for 40 s, since the only other member is online.
With `control` the second machine is left out."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(a, 3, readers=[b]), sleep(2)

    def backup(node):
        net.inside(node.ns, lambda: sh(net.binary, "backup", "--dir", node.dir, node.dir + ".tar"))
        return node.dir + ".tar"

    def restore(old, tar):
        old.kill()
        new = Node(net)
        new.channel = old.channel
        os.mkdir(new.dir, 0o700), sh("tar", "-xf", tar, "-C", new.dir)
        return new.start()

    tar = backup(a)
    if "control" not in sys.argv:
        a = restore(a, tar)
        linked([a, b]), sleep(3)
    a = restore(a, tar)
    if not until(lambda: a.post("on the third machine")[0] == 200, 70):
        return False, f"the second restore gives {a.post('on the third machine')}; {a.brief()}"
    sleep(3)
    old = b if "other" in sys.argv else a
    new, began = restore(old, backup(old)), now()
    sent = until(lambda: new.post("back again")[0] == 200, 90)
    return sent, f"after {now() - began:.0f} s a send gives {new.post('back again')}; {new.brief()}"

launch(case)
