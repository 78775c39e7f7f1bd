#!/usr/bin/env python3
"""An operator stops a node, copies its folder to another ext4 disk with `cp -a`, and starts it there. It saves 10 messages while the other member is away.
The power fails 3 s later, which is before Linux has written out the copy by itself (30 s).
Right ("saved once send returns ... across any number of sender restarts"): the node starts, and the other member gets all 10.
With `control` the operator runs `sync` after the copy. With `backup` the folder is unpacked from `skein backup`, and GiveUp ends the wait."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

import fcntl, struct

def case(net):
    a, b = net.members(2)
    image, disk, tar = (net.folder + name for name in ("/disk.img", "/disk", "/skein.tar"))
    sh("truncate", "-s", "64M", image), sh("mkfs.ext4", "-q", image), os.mkdir(disk), sh("mount", "-o", "loop", image, disk)
    chatter(a, 20, readers=[b]), sleep(2), b.proc.terminate(), b.proc.wait()
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, tar)), a.proc.terminate(), a.proc.wait()
    old, a.dir = a.dir, disk + "/skein"
    if "backup" in sys.argv:
        os.mkdir(a.dir, 0o700), sh("tar", "-xf", tar, "-C", a.dir)
    else:
        sh("cp", "-a", old, a.dir)
    if "control" in sys.argv:
        sh("sync", "-f", disk)
    a.start()
    if "backup" in sys.argv:
        a.ok("POST", "/give-up")
    ids = [a.send(f"saved {i}") for i in range(10)]
    sleep(3)
    root = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2)), os.close(root)  # EXT4_IOC_SHUTDOWN with no flush: a power loss
    a.kill(), sh("umount", disk), sh("mount", "-o", "loop", image, disk)
    empty = [os.path.basename(f)[-11:] for f in glob.glob(a.dir + "/**", recursive=True) if os.path.isfile(f) and not os.path.getsize(f)]
    b.start()
    try:
        a.start()
    except RuntimeError:
        return False, f"10 sends returned 200, and after the power loss the node does not start: {a.stderr().splitlines()[-1]}; empty files: {empty}"
    until(lambda: set(ids) <= set(b.ids()), 30, 1)
    got = len(set(ids) & set(b.ids()))
    return got == 10, f"the other member has {got} of 10; empty files: {empty}"

launch(case)
