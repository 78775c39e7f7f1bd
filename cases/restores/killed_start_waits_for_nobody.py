#!/usr/bin/env python3
"""A member has only ever read. A power loss tears the end of its log, and its next start is killed (by strace, as it cuts the log). Then it starts properly, while one of the two other
members is away. Right: it never sent anything, so it waits for nobody, and can send within 60 s. With `control` that start is not killed. Needs strace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    b, a, c = net.members(3)
    chatter(b, 5, readers=[a, c]), sleep(3), a.kill(), c.kill()
    with open(log := a.file("*.log"), "ab") as f:  # a write that was never synced
        f.write(bytes(4096))
    if "control" not in sys.argv:
        run = net.inside(a.ns, lambda: subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-P", log, "-e", "trace=ftruncate", "-e", "inject=ftruncate:signal=KILL",
            net.binary, "node", "--dir", a.dir, "--listen", a.ip + ":7000"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        run.wait(15)
    a.start()
    sent = until(lambda: a.post("hello", "key")[0] == 200, 60, 1)
    return sent, f"a send gives {a.post('hello', 'key')}"

launch(case)
