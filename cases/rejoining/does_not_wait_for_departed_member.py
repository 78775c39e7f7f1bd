#!/usr/bin/env python3
"""A leaves a channel, and its node is then backed up. C leaves too, and later 25 guests come and go. B stays online throughout, and sees each of them leave. The backup is restored and joins again.
Right (storage.md, Joining again: "unless a neighbour knows that they have gone"): A can send, since B is the only other member. With `control` there are 5 guests. With `expired` there is no backup, and all keep 5 s of history."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from backups import backup, restore

def case(net):
    limit = {"retain_seconds": 5} if "expired" in sys.argv else {}
    b = Node(net).start().create(**limit)
    a, c = (Node(net).start().join(b, **limit) for _ in range(2))
    linked([a, b, c]), chatter(a, 3, readers=[a, b, c])
    def leave(n):
        n.ok("DELETE", "")
        assert until(lambda: not n.ok("GET", "/v1/node")["leaving"], 30)
    leave(a)
    tar = limit or backup(a)
    leave(c), c.kill()
    for i in range(5 if "control" in sys.argv else 25):
        guest = Node(net).start().join(b, **limit)
        guest.ok("POST", "/sync"), b.send(f"hello {i}"), leave(guest), guest.kill()
    if limit:
        sleep(10), b.send("news")
    else:
        a.kill(), restore(a, tar, a.channel)
    a.join(b, **limit)
    began, last = now(), []
    got = until(lambda: last.append(a.post("back", "k")) or last[-1][0] == 200, 100, 1)
    return bool(got), f"after {now() - began:.0f} s a send gives {last[-1]}"

launch(case)
