#!/usr/bin/env python3
"""An author saves 200 messages of 20 KB. Then another program fills its 24 MB volume, and goes on trying to append to its own file.
The other member gets every message. Right (on a full disk "confirming goes on"; the reserve holds the room for the saved messages' records, and
"only those records draw on it"): all are confirmed. With `control` the other program stops once the volume is full."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    b, a = Node(net).start().create(), Node(net)
    os.mkdir(a.dir), sh("mount", "-t", "tmpfs", "-o", "size=24m", "none", a.dir)
    a.start().join(b), linked([a, b]), net.isolate("away", a)
    for _ in range(200):
        a.send(payload("m", 20000))
    other = os.open(a.dir + "/other.log", os.O_WRONLY | os.O_CREAT)
    def append():
        try:
            return os.write(other, bytes(4096))
        except OSError:
            return 0
    while append():
        pass
    size = os.fstat(other).st_size
    "control" in sys.argv or net.spawn(until, lambda: append() < 0, 100, 0.001)
    sleep(2), net.heal("away")
    ok = until(lambda: a.status()["outbox"] == 0, 60, 1)
    return ok, f"the other member has {b.status()['messages']}; author: {a.brief()}; the other program took {os.fstat(other).st_size - size} more bytes"

launch(case)
