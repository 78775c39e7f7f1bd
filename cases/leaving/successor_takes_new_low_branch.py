#!/usr/bin/env python3
"""No loss. P and Q have a byte limit, and A and K keep everything. A partition parts A and K from P and Q. P writes 15,000 messages. A writes 100, which K
confirms, and then both leave. K has the last copy, and stays in Leaving. The partition heals.
Right (docs/promises.md: the last holder keeps its copy until the absent member has it; a member with retention gets every message, "however far behind
its author is"): P and Q get A's 100 messages. With `control` A and K do not leave."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, k = net.members(2)
    p, q = [Node(net).start().join(a, retain_bytes=100_000) for _ in range(2)]
    linked([a, k, p, q]), chatter(a, 1, readers=[k, p, q]), sleep(2)
    net.cut("split", [a, k], [p, q])
    writer = net.spawn(lambda: chatter(p, 15000, readers=[q], rate=1200))
    ids = [sleep(0.07) or a.send(f"the last word {i}") for i in range(100)]
    if a.state(ids[-1], wait=40) != "confirmed":
        raise RuntimeError("the messages were not confirmed")
    writer.join(), until(lambda: not p.status()["outbox"], 30), sleep(3)
    if "control" not in sys.argv[2:]:
        a.ok("DELETE", ""), k.ok("DELETE", "")
        if not k.ok("GET", "/v1/node")["leaving"]:
            raise RuntimeError("K did not wait")
    net.heal("split")
    seen = {p: set(), q: set()}
    until(lambda: all([got.update(n.ids()) or set(ids) <= got for n, got in seen.items()]), 80, 0.3)
    lost = [len(set(ids) - got) for got in seen.values()]
    copies = [x for x in glob.glob(net.folder + "/n?/**", recursive=True) if os.path.isfile(x) and b"the last word 0" in stored(x)]
    leaving = [len(n.ok("GET", "/v1/node")["leaving"]) for n in (a, k)]
    return not any(lost), f"P and Q lack {lost} of 100 confirmed messages; A and K still leaving: {leaving}; files on any disk that hold the first: {len(copies)}; P: {p.brief()}"

launch(case)
