#!/usr/bin/env python3
"""Default settings, four members. A writes while paused, is online just long enough to answer a Sync of B, and sleeps. B reports the head of A missing, and
its app gives that up, as the manual says. No message anywhere cites it. C and D were synced, and never asked A. Then a member joins from now.
Right (docs/retention.md: Missing is what messages wait for): Sync works at C, D and the newcomer. With `control` the app of B gives nothing up."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def backlog_named_and_gone(net, a, b, nodes):
    chatter(a, 3, readers=nodes), sleep(1), a.ok("POST", "/pause")
    ids = [a.send(payload(f"m{i}", 3000)) for i in range(100)]
    net.rule("narrow", f"ip saddr {a.ip} ip length > 600")  # stands for an uplink too slow for the backlog
    a.ok("POST", "/resume"), linked(nodes), b.call("POST", "/sync?wait=4")
    a.ok("POST", "/v1/node/sleep"), net.heal("narrow")
    if not until(lambda: b.status()["missing"], 70, 0.5):
        raise RuntimeError("B reported nothing missing")
    return ids

def case(net):
    a, b, c, d = nodes = net.members(4)
    backlog_named_and_gone(net, a, b, nodes)
    if any(n.call("POST", "/sync?wait=15")[0] != 204 for n in (c, d)):
        raise RuntimeError("C and D could not sync before the GiveUp")
    if "control" not in sys.argv[2:]:
        b.ok("POST", "/give-up"), sleep(1)
    new = Node(net).start().join(c, from_now=True)
    linked([b, c, d, new]), sleep(2)
    got = {}
    def sync(name, n):
        got[name] = n.call("POST", "/sync?wait=90", timeout=100)[0]
    for t in [net.spawn(sync, *pair) for pair in (("B", b), ("C", c), ("D", d), ("newcomer", new))]:
        t.join()
    return all(got[k] == 204 for k in ("C", "D", "newcomer")), f"Sync within 90 s: {dict(sorted(got.items()))}; C: {c.brief()}"

launch(case)
