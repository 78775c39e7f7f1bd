#!/usr/bin/env python3
"""Ann is restored from a backup, and gets back 6,000 messages that she had sent since, at 15% loss. Once her node calls 300 of them confirmed she waits a second, stops it cleanly, and starts it asleep.
Right (docs/promises.md: a confirmation survives even a power loss): those are still confirmed. With `control` she waits until all are confirmed."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *
from bulk import bulk, count


def case(net):
    ann, *others = nodes = net.members(4)
    chatter(ann, 3, readers=nodes), sleep(2)
    tar = backup(ann)
    bulk(ann, 6000)
    assert until(lambda: not ann.status()["outbox"] and all(count(n) == 6003 for n in nodes), 60), "the messages did not spread"
    ids = ann.ids()[3:]
    ann.kill(), net.loss(15), restore(ann, tar, ann.channel)
    confirmed = lambda: {s["id"] for at in range(0, len(ids), 1000) for s in ann.ok("POST", "/states", {"ids": ids[at:at + 1000]})["states"] if s["state"] == "confirmed"}
    assert until(lambda: len(confirmed()) >= (len(ids) if "control" in sys.argv else 300), 150), "too few were confirmed"
    before = confirmed()
    sleep(1), ann.proc.terminate(), ann.proc.wait()
    ann.flags = ("--asleep",)
    ann.start(), sleep(2)
    back = before - confirmed()
    return not back, f"after a clean restart {len(back)} of {len(before)} confirmed messages are only saved"


launch(case)
