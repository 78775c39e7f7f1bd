#!/usr/bin/env python3
"""An author sends while the other member is stopped, until its 16 MB volume is full. The other member returns, and every message is confirmed. Three quarters
of the volume are now copies of those in the outbox's files, which nothing needs any more.
Right (storage.md: "The files are rewritten once half of outbox ... is confirmed messages"): that room is freed, and the author sends and receives again,
at the latest after a restart. With `control` the author stops while 1 MB is free. `age` sets a limit of a day, and `budget` a disk budget of 8 MB."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    other, author = Node(net).start().create(), Node(net)
    os.mkdir(author.dir), sh("mount", "-t", "tmpfs", "-o", "size=16m", "none", author.dir)
    author.start().join(other, **({"retain_seconds": 86400} if "age" in sys.argv else {}))
    if "budget" in sys.argv:
        author.ok("PUT", "/v1/node/disk-budget", {"bytes": 8_000_000})
    linked([author, other]), other.proc.terminate(), other.proc.wait(), until(lambda: not author.status()["neighbours"], 30)
    free = lambda: (v := os.statvfs(author.dir)).f_bavail * v.f_frsize
    ids = []
    while not ("control" in sys.argv and free() < 1_000_000):
        status, reply = author.post(payload(f"m{len(ids)}", 4000), f"k{len(ids)}")
        if status != 200:
            break
        ids.append(reply["id"]), sleep(0.025)
    other.start()
    if not until(lambda: set(ids) <= set(other.ids()) and author.status()["outbox"] <= 2, 60, 1):
        raise RuntimeError("the messages were not confirmed: " + author.brief())
    works = lambda: not author.status().get("disk_error") and author.post(payload("hello", 4000), "hello")[0] == 200
    if not (ok := until(works, 30, 1)):
        author.kill(), author.start()
        ok = until(works, 20, 1)
    sizes = {os.path.basename(p): os.path.getsize(p) for p in glob.glob(author.dir + "/log/*/*") + glob.glob(author.dir + "/reserve")}
    return ok, f"{len(ids)} saved; a send gives {author.post(payload('hello', 4000), 'hello')[0]}; {author.brief()}; {sizes}; {author.status().get('disk_error')}"

launch(case)
