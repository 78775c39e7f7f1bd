#!/usr/bin/env python3
"""A phone is in four kept channels, and has saved one message of 5 KB in each. Its app runs for 2 s at a time on 64 kbit/s with 10% loss.
The keepers are sound and idle, and nobody else is online. The line carries the 20 KB to all three keepers in four such runs.
Right (docs/waking.md, "Short wakes add up"): the four messages are confirmed after 25 runs. The runs are 0.7 s apart.
With `control` all four are in the phone's only channel, and the app is woken each time, and not started anew."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from shortruns import *

def case(net):
    ARGS.setdefault("gap", "0.7"), ARGS.setdefault("killed", "0" if "control" in sys.argv else "1")
    ann, phone, paths = rooms(net, 1 if "control" in sys.argv else arg("channels", 4))
    ann.kill()
    for path in (paths := paths * 4 if "control" in sys.argv else paths):
        phone.ok("POST", path + "/messages", os.urandom(arg("size", 5_000)))
    return runs(phone, lambda channels: len(paths) - sum(c["outbox"] for c in channels), len(paths))

launch(case, 300)
