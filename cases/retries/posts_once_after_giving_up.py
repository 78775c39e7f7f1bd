#!/usr/bin/env python3
"""A node is backed up, sends under a key, and is restored while the only other member is off. Its app ends the recovery by giving up, and retries the key.
The other member then returns.
Right: the retry leaves one post, its text once, and every returned ID in every log. With `control` the app gives nothing up, and retries until the other is back."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(a, 3, readers=[a, b]), sleep(2)
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar"))
    first = a.send("pay invoice 7", "invoice-7")
    if a.state(first, wait=30) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    b.kill(), a.kill(), shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", a.dir)
    if not a.start().status()["recovering"]:
        raise RuntimeError("the restored node is not recovering")
    if "control" not in sys.argv:
        a.ok("POST", "/give-up")
    early = a.post("pay invoice 7", "invoice-7")[1].get("id")
    b.start()
    if not (again := until(lambda: a.post("pay invoice 7", "invoice-7")[1].get("id"), 90)):
        raise RuntimeError("the retry was never taken")
    a.ok("POST", "/sync"), b.ok("POST", "/sync")
    return posted_once([a, b], "pay invoice 7", first, early or again, again)

launch(case)
