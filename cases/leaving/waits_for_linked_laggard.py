#!/usr/bin/env python3
"""No loss. K and F keep everything. While F's phone is off, K writes 3 MB, and N joins from now and writes one message. F comes back on a line
of 2 Mbit/s, links to both, and begins to catch up. K, the only holder, leaves meanwhile. There is no other fault.
Right (docs/api.md: Leave "deletes this node's copy once a member that stays has it"; exactly once for a member that stays): K keeps its copy until
F has it, and F gets every confirmed message. With `control` N joins with all the history."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    k, f, w = net.members(3)
    chatter(k, 1, readers=[f, w]), sleep(2), f.kill()
    ids = [k.send(payload(f"word{i}", 3000)) for i in range(1000)]
    if k.state(ids[-1], wait=60) != "confirmed":
        raise RuntimeError("the messages were not confirmed")
    w.ok("DELETE", "")  # it was only there to confirm; K has the log, so it may go
    n = Node(net).start().join(k, from_now="control" not in sys.argv[2:])
    if not until(lambda: n.status()["synced"] and n.status()["neighbours"], 40):
        raise RuntimeError("N did not join")
    chatter(n, 1, readers=[k])
    sh("tc", "qdisc", "add", "dev", f"v{f.n}", *"root tbf rate 2000kbit burst 4kb latency 200ms".split())
    f.start()
    if not until(lambda: f.status()["messages"] > 20 and len(k.status()["neighbours"]) == 2, 30) or (had := f.status()["messages"]) > 700:
        raise RuntimeError("F was not catching up")
    t = now()
    k.ok("DELETE", "")
    took, leaving = now() - t, len(k.ok("GET", "/v1/node")["leaving"])
    until(lambda: f.status()["messages"] > 1001 or f.status()["missing"], 90, 1)
    lost = set(ids) - set(f.ids())
    copies = [x for x in glob.glob(net.folder + "/n?/**", recursive=True) if os.path.isfile(x) and b"word900 " in stored(x)]
    return not lost, (f"F had {had} when K left, and lacks {len(lost)} of 1000 confirmed messages; Leave took {took:.2f} s, still leaving: {leaving}; "
                      f"files on any disk that hold number 900: {len(copies)}; F: {f.brief()}")

launch(case)
