#!/usr/bin/env python3
"""On a nearly full disk an app creates channels with a retention limit. Some calls get 507. The node is killed, room is made, and it starts.
Right: a create that failed has left no channel. With `control` the creates name no limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a = Node(net)
    volume = a.dir + ".volume"
    os.mkdir(volume), sh("mount", "-t", "tmpfs", "-o", "size=4m", "volume", volume)
    os.mkdir(volume + "/node"), os.symlink(volume + "/node", a.dir)
    a.start()
    refused = []
    for blocks in range(9):
        v = os.statvfs(volume)
        with open(volume + "/other", "wb", buffering=0) as f:
            f.write(bytes((v.f_bavail - blocks) * v.f_frsize))
        if a.call("POST", "/v1/channels", {"name": str(blocks), **({} if "control" in sys.argv else {"retain_seconds": 3600})})[0] == 507:
            refused.append(str(blocks))
        a.kill(), os.remove(volume + "/other"), a.start(), sleep(0.5)
    if not refused:
        raise RuntimeError("no create failed")
    left = [c["retain_seconds"] for c in a.ok("GET", "/v1/channels")["channels"] if c["name"] in refused]
    return not left, f"{len(refused)} creates got 507, and {len(left)} of them left a channel, with retain_seconds {left}"

launch(case)
