#!/usr/bin/env python3
"""A member saves 5 messages alone, and loses power. Its ext4 volume comes back read-only, and the node is started. A newcomer joins.
Right ("A volume that has turned read-only is still read, served and backed up"): the app reads 55 messages, and the newcomer gets them.
With `control` the disk is synced before the power fails."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

import fcntl, struct

def case(net):
    a, image, disk = Node(net), net.folder + "/disk.img", net.folder + "/disk"
    sh("truncate", "-s", "64M", image), sh("mkfs.ext4", "-q", image), os.mkdir(disk), sh("mount", "-o", "loop", image, disk)
    a.dir = disk + "/skein"
    os.symlink(net.folder + "/a.err", a.dir + ".err"), a.start().create()
    b, invite = Node(net).start().join(a), a.invite()
    linked([a, b]), chatter(a, 50, readers=[b]), b.proc.terminate(), b.proc.wait()
    for i in range(5):
        a.send(f"saved {i}")
    sleep(2), a.kill()
    if "control" in sys.argv:
        sh("sync", "-f", disk)
    root = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2)), os.close(root)  # EXT4_IOC_SHUTDOWN with no flush: a power loss
    sh("umount", disk), sh("mount", "-o", "loop", image, disk), sh("mount", "-o", "remount,ro", disk), a.start()
    c = Node(net).start().join(invite)
    until(lambda: len(c.ids()) == 55, 25, 1)
    status = a.call("GET", "/messages")[0]
    return status == 200 and len(c.ids()) == 55, f"a read gave {status}; the newcomer has {len(c.ids())} of 55; set aside: {[x['reason'][-32:] for x in a.ok('GET', '/v1/node')['set_aside']]}"

launch(case)
