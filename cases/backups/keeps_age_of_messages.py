#!/usr/bin/env python3
"""A member keeps 400 s of history. Its machine's clock is set back by a day, a backup is made, and that is restored with the right time.
Right (a backup "opens like a folder that lost power"; an entry's age holds "also if the clock is set"): 110 s later its 50 messages are still there.
With `control` the stopped folder is used as it is, in place of the backup."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from clock import shift_clock

def case(net):
    a, tar = Node(net).start().create(), net.folder + "/skein.tar"
    b = Node(net).start().join(a, retain_seconds=400)
    linked([a, b]), chatter(a, 49, readers=[b]), sleep(2), shift_clock(b.proc, -86400), sleep(2), chatter(a, 1, readers=[b]), sleep(4)
    net.inside(b.ns, lambda: sh(net.binary, "backup", "--dir", b.dir, tar)), b.kill()
    if "control" not in sys.argv:
        shutil.rmtree(b.dir), os.mkdir(b.dir, 0o700), sh("tar", "-xf", tar, "-C", b.dir)
    b.start(), until(lambda: len(b.ids()) < 50, 110, 2)
    return len(b.ids()) == 50, f"{len(b.ids())} of 50 messages, all under 130 s old, are left under a limit of 400 s"

launch(case)
