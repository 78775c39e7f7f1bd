#!/usr/bin/env python3
"""A member sends under a key, and leaves. One bad sector (zeros) hits `channels/HASH.former`. It joins again, gets its history back, and retries the send.
Right ("A folder that ... joins again ... knows [its keys] again from their messages"): the retry returns the first ID. With `control` nothing is damaged."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    first = a.send("pay 5", "key-1")
    a.state(first, wait=20), a.ok("DELETE", "")
    former, = until(lambda: glob.glob(a.dir + "/channels/*.former"), 10)
    size = os.path.getsize(former)
    if "control" not in sys.argv:
        with open(former, "r+b") as f:
            f.write(bytes(min(size, 4096)))
    a.join(b), until(lambda: a.has(first) and not a.status()["recovering"], 60)
    again = a.send("pay 5", "key-1")
    sleep(2)
    return again == first, f"the file has {size} bytes; the other member has the message {len(b.ids())} times; disk_error={a.status()['disk_error']!r}"

launch(case)
