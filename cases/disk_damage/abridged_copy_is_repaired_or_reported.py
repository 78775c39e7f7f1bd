#!/usr/bin/env python3
"""The carrier keeps everything, and is unheard for 18 s. The others keep 24 s of history, and get its bundles after their messages have been packed again.
They trim those messages, and so keep the carrier's bundles without their texts. One of those bundles is then damaged at the carrier.
Right ("A damaged bundle that no member supplies is missing"): within 90 s the carrier can read its log, or lists a missing message, and can read after giving that up.
With `control` the carrier is heard throughout."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

import contextlib

def case(net):
    nodes, end, word = net.members(4), now() + 10, "heard"
    def talk(n):
        for i in itertools.takewhile(lambda _: now() < end, itertools.count()):
            n.send(f"{n.n}-{i} {word}"), sleep(4 / 60)
    writers = [net.spawn(talk, n) for n in nodes]
    sleep(6)
    carrier = next((n for n in nodes if n.status()["carrying"]), None)
    if not carrier:
        raise RuntimeError("no member carries")
    others = [n.join(carrier, retain_seconds=24) for n in nodes if n is not carrier]
    if "control" not in sys.argv:
        net.cut("mute", [carrier], others, one_way=True)
    sleep(0.15)
    word = "muted"
    [t.join() for t in writers], sleep(8)
    read = set(others[0].ids())
    sleep(6), net.heal("mute")
    if not until(lambda: not any(read & set(n.ids()) for n in others), 25, 0.5):
        raise RuntimeError("the messages were not trimmed")
    [n.join(carrier, retain_seconds=3600) for n in others]
    carrier.proc.terminate(), carrier.proc.wait(), damage(carrier.file("*.log"), "muted"), carrier.start()
    def readable():
        with contextlib.suppress(RuntimeError):
            return bool(carrier.log())
    told = bool(until(lambda: readable() or carrier.status()["missing"], 90, 1))
    line = f"synced={carrier.status()['synced']} {carrier.brief()}"
    carrier.ok("POST", "/give-up")
    freed = bool(until(readable, 40, 1))
    return told and freed, f"the carrier said {line}; after a give-up it can read: {freed}"

launch(case)
