#!/usr/bin/env python3
"""A node's ext4 volume is frozen for 25 s, as for a snapshot, while another member writes. Its app sends one message too.
Right: the node answers after 15 s, its status names the disk, and after the thaw both members have each message once, also after a restart.
With `control` the volume is not frozen."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b, image = Node(net).start().create(), Node(net), net.folder + "/disk.img"
    sh("truncate", "-s", "64M", image), sh("mkfs.ext4", "-q", image), os.mkdir(b.dir), sh("mount", "-o", "loop", image, b.dir)
    b.start().join(a), linked([a, b]), chatter(a, 3, readers=[b]), b.send("before"), sleep(3)
    frozen = "control" not in sys.argv
    if frozen:
        sh("fsfreeze", "-f", b.dir)
    try:
        a.send("meanwhile"), sleep(15)
        status, state = b.call("GET", f"/v1/channels/{b.channel}", timeout=5)
        page = b.call("GET", "/messages", timeout=5)[0]
        sent = status and b.post("own", "key")[0]
        sleep(10)
    finally:
        if frozen:
            sh("fsfreeze", "-u", b.dir)
    until(lambda: b.post("own", "key")[0] == 200, 30, 1)
    until(lambda: len(a.ids()) == len(b.ids()) == 6, 40, 1)
    b.kill(), b.start()
    whole = sorted(a.ids()) == sorted(b.ids()) and len(b.ids()) == 6 and not b.status()["recovering"]
    told = status == page == 200 and bool(state["disk_error"]) == frozen
    return told and whole, f"its status gave {status or 'no answer'}, a page {page or 'no answer'} and a send {sent}; afterwards {b.brief()}"

launch(case)
