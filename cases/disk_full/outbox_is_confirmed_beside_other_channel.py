#!/usr/bin/env python3
"""A node on a 16 MB volume is in two channels. In one it is cut off and sends a burst, until the volume is full, while messages come in the other.
The link comes back. The other member gets every message.
Right (on a full disk "confirming goes on"): all are confirmed, which frees the outbox's copies, and the node sends again, at the latest after a restart.
With `control` nobody writes in the second channel."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    other, third, author = Node(net).start().create(), Node(net).start().create(), Node(net)
    os.mkdir(author.dir), sh("mount", "-t", "tmpfs", "-o", "size=16m", "none", author.dir)
    author.start().join(third), linked([author, third])
    author.join(other), linked([author, other]), net.cut("away", [author], [other])
    if "control" not in sys.argv:
        net.spawn(lambda: chatter(third, 800, 4000, rate=40)), sleep(2)
    ids = []
    while (sent := author.post(payload(f"m{len(ids)}", 4000), f"k{len(ids)}"))[0] == 200:
        ids.append(sent[1]["id"])
    sleep(12), net.heal("away")
    if not until(lambda: set(ids) <= set(other.ids()), 60, 1):
        raise RuntimeError("the messages did not reach the other member")
    if not (ok := until(lambda: author.status()["outbox"] == 0, 50, 1)):
        author.kill(), author.start()
        ok = until(lambda: author.status()["outbox"] == 0, 25, 1)
    sizes = {os.path.basename(p): os.path.getsize(p) for p in glob.glob(f"{author.dir}/log/{author.channel}/*") + glob.glob(author.dir + "/reserve")}
    return ok, f"the other member has all {len(ids)}; a send gives {author.post(payload('hello', 4000), 'hello')[0]}; {author.brief()}; {sizes}"

launch(case)
