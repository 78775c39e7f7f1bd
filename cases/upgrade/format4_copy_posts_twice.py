#!/usr/bin/env python3
"""Under a80de10 (the second argument) a stopped node's folder is copied, as step 1 of docs/upgrading.md says, and the node then sends under a key.
Both members upgrade. The copy is put back while the other member is off for 3 s, and the app retries the key.

Right: the text is posted once. With `control` nobody upgrades, and a80de10 holds the retry back until it has met the other member."""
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
    back = net.spawn(lambda: (sleep(3), b.start()))
    status, reply = until(lambda: (r := a.post("pay invoice 7", "invoice-7"))[0] != 429 and r, 90)
    back.join()
    if "id" in reply and not until(lambda: b.has(reply["id"]), 60):
        raise RuntimeError("the retry did not reach the other member")
    copies = sum(base64.b64decode(m["payload"]) == b"pay invoice 7" for m in b.log())
    return copies == 1, f"the retry gave {status}; copies of the text in the other member's log: {copies}"

launch(case)
