#!/usr/bin/env python3
"""Five members write while their carrier is twice unheard, so some messages are packed twice. Each member in turn then has a bit of every text
in its log flipped, and restarts beside four sound ones.
Right ("It is fetched again and written in place"): its app can read all of the log within 30 s.
With `control` the carrier is heard throughout."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def readable(node):
    try:
        return bool(node.log())
    except RuntimeError:
        return False

def case(net):
    nodes, end = net.members(5), now() + 26
    def talk(n):
        for i in itertools.takewhile(lambda _: now() < end, itertools.count()):
            n.send(f"{n.n}-{i} some words"), sleep(4 / 60)
    writers = [net.spawn(talk, n) for n in nodes]
    for _ in range(2):
        sleep(4)
        carrier = until(lambda: next((n for n in nodes if n.status()["carrying"]), None), 3)
        if not carrier:
            raise RuntimeError("no member carries")
        if "control" not in sys.argv:
            net.cut("mute", [carrier], [n for n in nodes if n is not carrier], one_way=True)
        sleep(7), net.heal("mute")
    [t.join() for t in writers]
    for n in nodes:
        until(lambda: n.status()["outbox"] == 0, 40), n.ok("POST", "/sync", timeout=40)
    for n in nodes:
        n.proc.terminate(), n.proc.wait()
        with open(n.file("*.log"), "r+b") as f:
            data = f.read()
            for at in Stored(data).places(b"some words"):
                os.pwrite(f.fileno(), bytes([data[at + 5] ^ 0x20]), at + 5)
        n.start()
        if not until(lambda: readable(n), 30, 0.5):
            return False, f"member {n.n} cannot read its log after 30 s, and says synced={n.status()['synced']} {n.brief()}"
    return True, "each member could read its log again"

launch(case)
