#!/usr/bin/env python3
"""A stopped node's disk gets a snapshot. The node then sends under a key, and is rolled back while the only other member is off. The app retries the key.
A rollback makes no file anew that has not changed, so here the files `key` and `birth` stay and all else is put back.
Right: one post, its text once, and every returned ID in every log. With `control` those are put back from the copy too."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(a, 3, readers=[a, b]), sleep(2)
    a.proc.terminate(), a.proc.wait(), shutil.copytree(a.dir, a.dir + ".copy"), a.start()
    if a.state(first := a.send("pay invoice 7", "invoice-7"), wait=30) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    b.kill(), a.kill()
    if "control" not in sys.argv:
        for name in ("key", "birth"):
            os.rename(f"{a.dir}/{name}", f"{a.dir}.copy/{name}")
    shutil.rmtree(a.dir), os.rename(a.dir + ".copy", a.dir), a.start()
    early = a.post("pay invoice 7", "invoice-7")[1].get("id")
    b.start()
    again = until(lambda: a.post("pay invoice 7", "invoice-7")[1].get("id"), 90)
    if not again or not until(lambda: b.has(again), 60):
        raise RuntimeError("the retry did not reach the other member")
    return posted_once([a, b], "pay invoice 7", first, early or again, again)

launch(case)
