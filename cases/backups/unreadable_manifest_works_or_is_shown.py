#!/usr/bin/env python3
"""Reads of the manifest of a running member begin to fail, as on a bad sector. Only backups and a start read it.
Right (a failed read shows in DiskError, the metrics and /healthz): a backup works, or the status shows the fault.
With `control` the file can be read. Needs strace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(b, 200, 60000, readers=[a]), sleep(2), a.file("00000001.idx")
    inject = [] if "control" in sys.argv else ["-e", "inject=pread64:error=EIO"]
    subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(a.proc.pid), "-P", a.file("manifest"), "-e", "trace=pread64", *inject])
    exits = []
    for _ in range(5):
        sleep(2), a.send("hello")
        exits.append(net.inside(a.ns, lambda: subprocess.run([net.binary, "backup", "--dir", a.dir, net.folder + "/a.tar"], capture_output=True)).returncode)
    sleep(3)
    error, health = a.status()["disk_error"], a.ok("GET", "/v1/node")["disk_error"]
    return exits[-1] == 0 or bool(error), f"five backups exit {exits}; the channel's disk error is {error!r}, and the node's {health!r}"

launch(case)
