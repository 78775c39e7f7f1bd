#!/usr/bin/env python3
"""A node is in two channels. A read of the first one's log hangs, as on a stalled volume.
Right: the node still answers, so that its status can name the disk, and the second channel can be read. With `control` no read hangs.
Needs strace, which holds up the read."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a = Node(net).start()
    chatter(a.create(), 50, 60_000)
    first, log = a.channel, a.file("*.log")
    chatter(a.create(), 1)
    inject = [] if "control" in sys.argv else ["-e", "inject=pread64:delay_enter=100000000"]
    subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(a.proc.pid), "-P", log, "-e", "trace=pread64", *inject])
    sleep(1), a.call("GET", f"/v1/channels/{first}/messages?limit=1", timeout=15)
    status, other = a.call("GET", f"/v1/channels/{first}", timeout=5)[0], a.call("GET", "/messages", timeout=5)[0]
    return status == other == 200, f"its status gives {status or 'no answer'}, and a page of the other channel {other or 'no answer'}"

launch(case)
