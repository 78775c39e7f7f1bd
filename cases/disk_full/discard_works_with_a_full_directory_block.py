#!/usr/bin/env python3
"""SKEIN [control]. A node has written once in each of 12 to 15 channels, so that its files just fill the one ext4 block of `channels/`. Another program fills the volume.
The app discards a channel to make room. Right (`go doc` Discard: it deletes the copy at once): 204 for each number of channels.
The control has 8 to 11 channels. Needs loop devices and ext4."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from crowded import *

def case(net):
    a, b, image, disk, refused = Node(net), Node(net).start(), net.folder + "/disk.img", net.folder + "/disk", {}
    sh("truncate", "-s", "64M", image), sh("mkfs.ext4", "-q", "-m", "0", "-b", "4096", image), os.mkdir(disk), sh("mount", "-o", "loop", image, disk)
    os.symlink(disk + "/skein", a.dir)
    for count in range(8, 12) if CONTROL else range(12, 16):
        os.mkdir(disk + "/skein"), a.start()
        for _ in range(count):
            b.join(a.create()), a.state(a.send("hello"), 5)
        fill(disk), fill(disk)
        if not until(lambda: (last := a.call("DELETE", "?discard=true"))[0] == 204 or refused.update({count: last[1]["error"][-34:]}), 10, 2):
            print(count, "channels: still refused after 10 s")
        else:
            refused.pop(count, None)
        a.kill(), os.remove(disk + "/filler"), shutil.rmtree(disk + "/skein"), sh("sync", "-f", disk)
    return not refused, f"Discard is refused for good with these numbers of channels: {refused}"

launch(case)
