#!/usr/bin/env python3
"""A bot sends 4,500 keyed messages, so that its first keys are in a table. While it is stopped, both files of that table are lost.
Right (a folder that loses both copies of a table knows the keys again from its log): a retry returns the first ID.
With `control` the two files are zeroed and not deleted."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    ids = [a.send(f"order {i}", f"key-{i}") for i in range(4500)]
    assert until(lambda: a.status()["outbox"] == 0, 60)
    sleep(2), a.proc.terminate(), a.proc.wait()
    for path in a.file("*.keys"), a.file("*.keys2"):
        size = os.path.getsize(path)
        open(path, "wb").write(bytes(size)) if "control" in sys.argv else os.remove(path)
    a.start().ok("POST", "/sync?wait=40", timeout=50)
    assert a.has(ids[4000])
    status, reply = until(lambda: (r := a.post("order 4000", "key-4000"))[0] != 429 and r, 60)
    assert until(lambda last=a.send("afterwards"): b.has(last), 40)
    count = sum(base64.b64decode(m["payload"]) == b"order 4000" for m in b.log())
    return reply.get("id") == ids[4000] and count == 1, f"the retry gave {status}; another member has the text {count} times; the log has {a.stderr().count('ERROR')} errors"

launch(case)
