#!/usr/bin/env python3
"""Damage cuts a member's log, and the rest is set aside as a remnant. Reads of that file then fail for good (EIO, by strace). A neighbour brings back every message.
Right (a send waits only until its own messages are back, and disk errors show in the status): within 60 s of having all messages it can send, or at least its status names the disk's fault.
With `control` no read fails."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    b, a = net.members(2)
    assert a.state(a.send("hello"), 30) == "confirmed"
    ids = [b.send(payload(f"m{i}-", 100)) for i in range(40) if not sleep(.15)]
    until(lambda: a.has(ids[-1]), 10), sleep(1), b.kill(), a.kill()
    with open(a.file("*.log"), "r+b") as f:
        os.pwrite(f.fileno(), bytes(1024), Stored(f.read()).index(b"m2-") - 160)
    remnant = a.start().file("*.remnant")
    fault = [] if "control" in sys.argv else ["-e", "inject=pread64,read:error=EIO"]
    subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(a.proc.pid), "-P", remnant, "-e", "trace=pread64,read", *fault])
    sleep(2), b.start()
    assert until(lambda: a.status()["messages"] == 41, 60)
    sent = until(lambda: a.post("next", "key")[0] == 200, 60, 1)
    s = a.status()
    return sent or bool(s["disk_error"]), f"sent={sent} recovering={s['recovering']!r} disk_error={s['disk_error']!r} synced={s['synced']} {a.brief()}"

launch(case)
