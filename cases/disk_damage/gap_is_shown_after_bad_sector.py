#!/usr/bin/env python3
"""X keeps everything, returns after the others have trimmed what it missed, and gives that up: its status shows the gap. Then one bad sector (zeros) hits `waived`.
Right ("Nothing is dropped silently"; "Whatever a member may not get is reported"): after a restart the status still shows a hole, or says that the record is lost.
With `control` nothing is damaged."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    x, *rest = nodes = net.members(3)
    for n in rest:
        n.join(n, retain_bytes=100_000)
    sleep(5), x.kill(), chatter(rest[0], 1000, 300, rest, rate=100)
    assert until(lambda: all(n.status()["floor"] for n in rest), 20)
    x.start(), linked(nodes)
    new = rest[0].send("newest")
    assert until(lambda: x.status()["missing"], 100, 1)
    x.ok("POST", "/give-up")
    assert until(lambda: x.has(new), 30, 1)
    before = x.brief()
    x.proc.terminate(), x.proc.wait()
    if "control" not in sys.argv:
        with open(x.file("waived"), "r+b") as f:
            f.write(bytes(min(4096, os.path.getsize(f.name))))
    x.start(), linked(nodes), x.call("POST", "/sync"), sleep(50)
    s = x.status()
    return any(s[k] for k in ("floor", "skipped", "missing", "disk_error")), f"of 1001 messages it had {before}; it now has {x.brief()} synced={s['synced']} gaps={s['gaps']}"

launch(case)
