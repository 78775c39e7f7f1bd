#!/usr/bin/env python3
"""A member that only reads, with a byte limit, loses power 2 s after a burst. Its ext4 volume comes back read-only, and the node is started.
Right ("A read-only volume is still read, served and backed up, also after a start"): the app can read. With `control` the disk is synced first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

import fcntl, struct

def case(net):
    a, b, image, disk = Node(net).start().create(), Node(net), net.folder + "/disk.img", net.folder + "/disk"
    sh("truncate", "-s", "64M", image), sh("mkfs.ext4", "-q", image), os.mkdir(disk), sh("mount", "-o", "loop", image, disk)
    os.mkdir(disk + "/skein"), os.symlink(disk + "/skein", b.dir)
    b.start().join(a, retain_bytes=100_000), linked([a, b]), sleep(2)
    chatter(a, 300, 1000, readers=[b]), sleep(2), b.kill()
    if "control" in sys.argv:
        sh("sync", "-f", disk)
    root = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2)), os.close(root)  # EXT4_IOC_SHUTDOWN with no flush: a power loss
    sh("umount", disk), sh("mount", "-o", "loop", image, disk), sh("mount", "-o", "remount,ro", disk), b.start()
    status = b.call("GET", "/messages?after=" + b.call("GET", "")[1].get("start", ""))[0]
    return status == 200, f"a read gave {status}; set aside: {[x['reason'][-40:] for x in b.ok('GET', '/v1/node')['set_aside']]}"

launch(case)
