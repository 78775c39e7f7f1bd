#!/usr/bin/env python3
"""Two members, both online. A is backed up, leaves, and joins again. Its machine dies, and the backup is restored on another machine.
Right: it sends again once it has been linked for 40 s and every member has answered. There is no other member than B.
With `twice` A does not leave: the backup is restored once, the node restarts, and the backup is restored again elsewhere. With `control` it is only restored."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    invite, tar = b.invite(), a.dir + ".tar"
    chatter(a, 3, readers=[b]), sleep(2)
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, tar))

    def restore(old):
        old.kill()
        new = Node(net)
        new.channel = old.channel
        os.mkdir(new.dir, 0o700), sh("tar", "-xf", tar, "-C", new.dir)
        return new.start()

    if "twice" in sys.argv:
        a = restore(a)
        linked([a, b]), sleep(3), a.kill(), a.start()
    elif "control" not in sys.argv:
        a.ok("DELETE", ""), a.join(invite)
    linked([a, b]), sleep(3)
    a, began = restore(a), now()
    sent = until(lambda: a.post("back again")[0] == 200, 120)
    return sent, f"after {now() - began:.0f} s a send gives {a.post('back again')}; {a.brief()}"

launch(case)
