#!/usr/bin/env python3
"""A member's ext4 volume turns read-only as it does after an error (its journal aborts), and the node is started again. All was synced before.
Right ("A read-only volume is still read, served and backed up, also after a start"): the app reads its 20 messages.
With `control` the volume is made read-only by a plain remount."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, image, disk = Node(net), net.folder + "/disk.img", net.folder + "/disk"
    sh("truncate", "-s", "64M", image), sh("mkfs.ext4", "-q", image), os.mkdir(disk), sh("mount", "-o", "loop,errors=remount-ro", image, disk)
    os.mkdir(disk + "/skein"), os.symlink(disk + "/skein", a.dir)
    b = Node(net).start().join(a.start().create())
    linked([a, b]), chatter(b, 20, readers=[a]), sleep(1), sh("sync", "-f", disk)
    if "control" in sys.argv:
        a.kill(), sh("mount", "-o", "remount,ro", disk)
    else:
        subprocess.run(["mount", "-o", "remount,abort", disk], capture_output=True)
        if a.post("refused")[0] == 200 or len(a.ids()) != 20:
            raise RuntimeError("the volume is not read-only, or cannot be read")
        a.kill()
    try:
        a.start()
    except RuntimeError as e:
        return False, "the node does not start: " + str(e).strip().splitlines()[-1]
    status = a.call("GET", "/messages")[0]
    return status == 200, f"a read gave {status}; set aside: {[x['reason'][42:50] + '...' + x['reason'][-30:] for x in a.ok('GET', '/v1/node')['set_aside']]}"

launch(case)
