#!/usr/bin/env python3
"""A stopped node's folder is copied. The node then sends under a key, and is put back to the copy while the only other member is off. The app retries the key.
Right: one message, or a refusal until the other is back. With `control` the other member is on, and the app calls Sync first."""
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
    b.kill(), a.kill(), shutil.rmtree(a.dir), os.rename(a.dir + ".copy", a.dir), a.start()
    if "control" in sys.argv:
        b.start(), linked([a, b]), a.ok("POST", "/sync")
    status = a.post("pay invoice 7", "invoice-7")[0]
    if "control" not in sys.argv:
        b.start()
    again = until(lambda: a.post("pay invoice 7", "invoice-7")[1].get("id"), 90)
    if not again or not until(lambda: b.has(again), 60):
        raise RuntimeError("the retry did not reach the other member")
    copies = sum(base64.b64decode(m["payload"]) == b"pay invoice 7" for m in b.log())
    return copies == 1 and again == first, f"the retry gave {status}, and in the end the first ID: {again == first}; copies of the text in the other member's log: {copies}"

launch(case)
