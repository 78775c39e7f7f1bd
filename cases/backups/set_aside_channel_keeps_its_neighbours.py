#!/usr/bin/env python3
"""The creator of a channel with no introducer has 5 saved messages that nobody else has. One of its files fails to sync at a start (EIO), so the channel is set aside.
The operator makes a backup, and restores it on another machine, where all its files are sound. The other member is online at its old address.
Right: the restored node links to that member, which gets the 5. With `control` the channel is not set aside when the backup is made. Needs strace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    tar, control = net.folder + "/skein.tar", "control" in sys.argv
    chatter(a, 20, readers=[b]), sleep(3), b.proc.terminate(), b.proc.wait()
    ids = [a.send(f"saved {i}") for i in range(5)]
    sleep(2), a.proc.terminate(), a.proc.wait()
    fault = [] if control else ["-e", "inject=fsync:error=EIO"]
    run = net.inside(a.ns, lambda: subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-P", a.file("*.log"), "-e", "trace=fsync", *fault, net.binary,
        "node", "--dir", a.dir, "--listen", a.ip + ":7000", "--http", "127.0.0.1:7001"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, start_new_session=True))
    run.stdout.readline()
    a.starts += 1
    assert bool(a.ok("GET", "/v1/node")["set_aside"]) != control
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, tar)), os.killpg(run.pid, signal.SIGKILL)
    new = Node(net)
    os.mkdir(new.dir, 0o700), sh("tar", "-xf", tar, "-C", new.dir), b.start(), new.start()
    new.channel = a.channel
    until(lambda: set(ids) <= set(b.ids()), 90, 1)
    got = len(set(ids) & set(b.ids()))
    return got == 5, f"the other member has {got} of 5; the restored node has {new.brief()}; the backup has {[f.split('.')[-1] for f in sh('tar', '-tf', tar).split() if f.startswith('channels')]}"

launch(case)
