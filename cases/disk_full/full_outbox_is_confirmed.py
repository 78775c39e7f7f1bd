#!/usr/bin/env python3
"""An author whose link is down sends a burst, until its 16 MB volume is full. The link comes back, and the other member gets every message.
Right (on a full disk "confirming goes on"): the messages are confirmed, which frees the outbox's three copies of each, and the author reads, sends and
receives again, at the latest after a restart. With `control` the author stops while 10.5 MB are free, and with `early` while 6 MB are. `age` and `budget` set a limit too."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    other, author = Node(net).start().create(), Node(net)
    os.mkdir(author.dir), sh("mount", "-t", "tmpfs", "-o", "size=16m", "none", author.dir)
    author.start().join(other, **({"retain_seconds": 20} if "age" in sys.argv else {}))
    if "budget" in sys.argv:
        author.ok("PUT", "/v1/node/disk-budget", {"bytes": 8_000_000})
    linked([author, other]), net.isolate("away", author)
    free = lambda: (v := os.statvfs(author.dir)).f_bavail * v.f_frsize
    ids = []
    while free() >= (10_500_000 if "control" in sys.argv else 6_000_000 if "early" in sys.argv else 0):
        status, reply = author.post(payload(f"m{len(ids)}", 4000), f"k{len(ids)}")
        if status != 200:
            break
        ids.append(reply["id"])
    net.heal("away")
    if not until(lambda: set(ids) <= set(other.ids()), 60, 1):
        raise RuntimeError("the messages did not reach the other member")
    works = lambda: author.status()["outbox"] == 0 and author.post(payload("hello", 4000), "hello")[0] == 200
    if not (ok := until(works, 60, 1)):
        author.kill(), author.start()
        ok = until(works, 30, 1)
    sizes = {os.path.basename(p): os.path.getsize(p) for p in glob.glob(author.dir + "/log/*/*") + glob.glob(author.dir + "/reserve")}
    return ok, f"the other member has all {len(ids)}; a send gives {author.post(payload('hello', 4000), 'hello')[0]}; {author.brief()}; {sizes}"

launch(case)
