#!/usr/bin/env python3
"""A member joins while its inviter is off, and saves 20 messages. One sector of its outbox turns to zeros as it runs. It is backed up and restored.
Right ("Unpacked, it opens like the folder of a node that lost power as the call began"; damage to one of the outbox's files loses nothing):
the backup fails, or the inviter gets all 20. With `control` the damaged folder itself is started again."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = Node(net).start(), Node(net).start().create()
    invite = b.invite()
    chatter(b, 5), b.proc.terminate(), b.proc.wait(), a.join(invite)
    ids = [a.send(payload(f"saved{i}", 500)) for i in range(20)]
    with open(a.file("outbox"), "r+b") as f:
        os.pwrite(f.fileno(), bytes(4096), 8192)
    tar = net.folder + "/a.tar"
    if net.inside(a.ns, lambda: subprocess.run([net.binary, "backup", "--dir", a.dir, tar], capture_output=True)).returncode:
        return True, "the backup is refused"
    a.kill()
    if "control" not in sys.argv:
        shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700), sh("tar", "-xf", tar, "-C", a.dir)
    a.start(), b.start()
    until(lambda: set(ids) <= set(b.ids()), 50, 1)
    got = len(set(ids) & set(b.ids()))
    return got == 20, f"the inviter has {got} of 20; author: {a.brief()}"

launch(case)
