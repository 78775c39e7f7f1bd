#!/usr/bin/env python3
"""A member is wiped, joins again with a byte limit, and trims past the position that its app had stored. The one sector of its file `runs` turns to zeros.
Right: that position is stale (409), so that the app skips the IDs that it has. With `control` there is no damage."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(a, 20, readers=[b])
    position = b.status()["end"]
    b.kill(), shutil.rmtree(b.dir), b.start().join(a, retain_bytes=50_000), linked([a, b]), sleep(2)
    chatter(a, 200, 1000, readers=[b]), sleep(3), b.kill()
    if "control" not in sys.argv:
        with open(b.file("runs"), "r+b") as f:
            f.write(bytes(os.path.getsize(f.name)))
    status = b.start().call("GET", "/messages?after=" + position)[0]
    return status == 409, f"the position from before the wipe gives {status}"

launch(case)
