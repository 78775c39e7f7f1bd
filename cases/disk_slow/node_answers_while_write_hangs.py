#!/usr/bin/env python3
"""A node is in two channels. A write to the log of the first hangs, as on a stalled volume.
Right: the node still answers, so that its status can name the disk, and the second channel can be read. With `control` no write hangs.
Needs strace, which holds up the write."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(a, 3, readers=[b])
    first, log = b.channel, b.file("*.log")
    chatter(b.create(), 1)
    inject = [] if "control" in sys.argv else ["-e", "inject=pwrite64:delay_enter=100000000"]
    subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(b.proc.pid), "-P", log, "-e", "trace=pwrite64", *inject])
    sleep(1), a.send("one more"), sleep(15)
    status, other = b.call("GET", f"/v1/channels/{first}", timeout=10)[0], b.call("GET", "/messages", timeout=10)[0]
    return status == other == 200, f"after 15 s its status gives {status or 'no answer'}, and a page of the other channel {other or 'no answer'}"

launch(case)
