#!/usr/bin/env python3
"""A phone joins from now while offline, and saves a message. Its disk fills up, and it comes online.

Right: the three healthy members can still sync, and report nothing missing that a linked member holds (Y1, B4); and the saved
message is confirmed, since confirming goes on with a full disk (B1, D1). With `control` the disk does not fill."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    members = net.members(3)
    a, n = members[0], Node(net)
    chatter(a, 5, readers=members[1:])
    disk = n.dir + ".disk"
    os.mkdir(disk), sh("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk), os.mkdir(disk + "/n", 0o700), os.symlink(disk + "/n", n.dir)
    net.isolate("offline", n), n.start().join(a, from_now=True)
    said = n.send("hello")
    sleep(1)
    if "control" not in sys.argv:
        subprocess.run(["dd", "if=/dev/zero", "bs=4k", f"of={disk}/filler"], capture_output=True)
    net.heal("offline"), linked(members + [n]), sleep(3)
    synced = [m.call("POST", "/sync?wait=30", timeout=40)[0] for m in members]
    missing, state = [len(m.status()["missing"]) for m in members], n.state(said)
    return synced == [204] * 3 and not any(missing) and state == "confirmed", (
        f"the healthy members' syncs gave {synced}, missing {missing}, synced {[m.status()['synced'] for m in members]}; the message is {state}")

launch(case)
