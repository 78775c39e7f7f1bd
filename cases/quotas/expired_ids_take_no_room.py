#!/usr/bin/env python3
"""No fault. A fleet has `--channel-bytes 100KB --retain-age 3s`. A member writes 150 short messages at a time, a third of the quota, and lets each lot expire.
Right (docs/keepers.md): retention makes room, so every lot is kept, and a channel whose messages have all expired is not full.
With `control` the same bytes come as a few long messages."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

COUNT, SIZE = (15, 2000) if "control" in sys.argv else (150, 20)

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.command("set", "--channel-bytes", "100KB", "--retain-age", "3s"), fleet.attach(ann)
    used = lambda: [(k["status"]["bytes"], k["status"]["full"]) for k in json.loads(fleet.command("status", "--json"))["keepers"]]
    refused = 0
    for lot in range(18):
        last = [ann.send(payload(f"m{i}", SIZE), f"{lot}-{i}") for i in range(COUNT)][-1]
        refused += not kept(ann, last)
        if refused == 5:
            break
        sleep(5)
    ok = until(lambda: kept(ann, last), 60, 1)
    size = lambda ext: sum(map(os.path.getsize, glob.glob(fleet.keepers[0].dir + "/log/*/*." + ext)))
    return ok, f"message {(lot + 1) * COUNT} is kept within 20 times the retention: {ok}; (bytes, full) at the keepers: {used()}; one's log has {size('log')} bytes, and its record of expired IDs {size('ids')}"

launch(case)
