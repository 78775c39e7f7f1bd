#!/usr/bin/env python3
"""The outbox's spare becomes unreadable while the node runs. The outbox itself is sound.
Right (damage to one of the outbox's two files costs nothing): a backup can be made. With `control` the spare can be read. Needs strace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(a, 20, readers=[a, b])
    inject = [] if "control" in sys.argv else ["-e", "inject=pread64:error=EIO"]
    subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(a.proc.pid), "-P", a.file("spare"), "-e", "trace=pread64", *inject])
    exits = []
    for _ in range(5):
        sleep(2), a.send("hello")
        exits.append(net.inside(a.ns, lambda: subprocess.run([net.binary, "backup", "--dir", a.dir, net.folder + "/a.tar"], capture_output=True)).returncode)
    return exits[-1] == 0, f"five backups exit {exits}; disk error: {a.status()['disk_error']!r}"

launch(case)
