#!/usr/bin/env python3
"""A keeper with no limits has eight channels, which fill its 40 MB volume. Its operator then sets a disk budget of 24 MB.
Right (storage.md, Trimming: a commit that deletes history from a full disk borrows the reserve): the logs shrink to the budget, and the keeper sends and
receives again, at the latest after a restart. With `control` the volume is 48 MB, and so not quite full."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    author, keeper = Node(net).start(), Node(net)
    os.mkdir(keeper.dir), sh("mount", "-t", "tmpfs", "-o", "size=" + ("48m" if "control" in sys.argv else "40m"), "none", keeper.dir)
    keeper.start()
    channels = []
    for _ in range(8):
        keeper.join(author.create()), linked([author, keeper]), channels.append(author.channel)
    for i in range(270):
        for author.channel in channels:
            until(lambda: author.post(payload(f"m{i}", 20000))[0] == 200, 30)
    every = lambda: keeper.ok("GET", "/v1/channels")["channels"]
    if not until(lambda: any(c.get("disk_error") for c in every()) or sum(c["messages"] for c in every()) == 8 * 270, 30):
        raise RuntimeError("the messages did not arrive")
    sleep(3)
    status = keeper.call("PUT", "/v1/node/disk-budget", {"bytes": 24_000_000})[0]
    cured = lambda: sum(c["disk_bytes"] for c in every()) <= 24_000_000 and not any(c.get("disk_error") for c in every())
    if not until(cured, 30, 1):
        keeper.kill(), keeper.start(), until(cured, 20, 1)
    ok, found = cured(), every()
    return ok, (f"setting the budget gave {status}; the channels take {sum(c['disk_bytes'] for c in found):,} bytes and have trimmed {sum(c['trimmed'] for c in found)}; "
                f"a send gives {keeper.post(payload('hello', 5000))[0]}; {[c.get('disk_error') for c in found][:2]}")

launch(case)
