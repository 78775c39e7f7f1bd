#!/usr/bin/env python3
"""A phone is in four kept channels, and lacks one message of 20 KB in each. Its app runs for 2 s at a time on 64 kbit/s with 10% loss.
The keepers are sound and idle, and nobody else is online. The line carries the 80 KB in five or six such runs.
Right (docs/waking.md, "Short wakes add up"): it has the four messages after 25 runs. With `control` all four are in the phone's only channel."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from shortruns import *

def case(net):
    ann, phone, paths = rooms(net, 1 if "control" in sys.argv else arg("channels", 4))
    for path in (paths := paths * 4 if "control" in sys.argv else paths):
        id = ann.ok("POST", path + "/messages", os.urandom(arg("size", 20_000)))["id"]
        assert ann.ok("GET", f"{path}/messages/{id}?wait=15&until=kept").get("kept"), "a message was not kept"
    ann.kill()
    return runs(phone, lambda channels: sum(c["messages"] for c in channels), len(paths))

launch(case, 300)
