#!/usr/bin/env python3
"""SKEIN FORMAT4. A stopped node's folder is copied under format 4. The node then sends under a key, and all upgrade. It is put back to the copy while the only
other member is off, and the app retries the key.
Right: the text once, as under format 4, whose copy took no key until it had met a neighbour. With `control` nobody upgrades."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    a, b = net.members(2)
    chatter(a, 3, readers=[a, b]), sleep(2)
    a.proc.terminate(), a.proc.wait(), shutil.copytree(a.dir, a.dir + ".copy"), a.start()
    if a.state(a.send("pay invoice 7", "invoice-7"), wait=30) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    if "control" not in sys.argv:
        net.binary = new
    b.kill(), a.kill(), shutil.rmtree(a.dir), os.rename(a.dir + ".copy", a.dir), a.start()
    status = a.post("pay invoice 7", "invoice-7")[0]
    b.start()
    again = until(lambda: a.post("pay invoice 7", "invoice-7")[1].get("id"), 90)
    if not again or not until(lambda: b.has(again), 60):
        raise RuntimeError("the retry did not reach the other member")
    copies = sum(base64.b64decode(m["payload"]) == b"pay invoice 7" for m in b.log())
    return copies == 1, f"the retry gave {status}; copies of the text in the other member's log: {copies}"

launch(case)
