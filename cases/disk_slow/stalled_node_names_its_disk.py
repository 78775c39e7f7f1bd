#!/usr/bin/env python3
"""A lookup in a channel's log hangs, as on a stalled volume, and holds up the whole node.
Right: after 10 s the node still answers for its status and its health, and names the disk. With `control` no read hangs.
Needs strace, which holds up the read."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, control = Node(net).start().create(), "control" in sys.argv
    first = a.send("first")
    chatter(a, 50, 60_000)
    inject = [] if control else ["-e", "inject=pread64:delay_enter=100000000"]
    subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(a.proc.pid), "-P", a.file("*.log"), "-e", "trace=pread64", *inject])
    sleep(1), a.call("GET", f"/messages/{first}", timeout=15)
    statuses = [a.call("GET", path, timeout=5) for path in (f"/v1/channels/{a.channel}", "/v1/node")]
    named = [status == 200 and bool(reply["disk_error"]) != control for status, reply in statuses]
    probe = a.dial(5)
    probe.request("GET", "/healthz")
    listed, health = a.call("GET", "/v1/channels", timeout=5)[0], probe.getresponse().status
    return all(named) and listed == 200 and health == (200 if control else 503), f"the statuses are right: {named}; the list gives {listed}, and /healthz {health}"

launch(case)
