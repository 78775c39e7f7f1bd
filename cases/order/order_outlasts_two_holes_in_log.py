#!/usr/bin/env python3
"""Two members hold 60 messages of one author. The records of the 10th and the 40th go bad on both disks. The apps give up what is missing.

Right: the other messages, all whole on the member's own disk, come back in order and unmarked (docs/protocol.md: gaps "are given up from
the lowest, each after all that is parked under it has been delivered"). With `control` only the 10th goes bad."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
def case(net):
    nodes, sent, records = net.members(2), [], {}
    chatter(nodes[0], 1, readers=nodes), sent.extend(nodes[0].ids()), sleep(0.5)
    for i in range(1, 60):
        before = [os.path.getsize(n.file("00000001.log")) for n in nodes]
        sent.append(nodes[0].send(payload(f"msg{i}x", 1000)))
        assert nodes[0].state(sent[-1], 20) == "confirmed"
        sleep(0.25)
        records[i] = before
    for k, n in enumerate(nodes):
        n.proc.terminate(), n.proc.wait()
        for i in [10] if "control" in sys.argv else [10, 40]:
            with open(n.file("00000001.log"), "r+b") as f:
                os.pwrite(f.fileno(), bytes(512), records[i][k])
    [n.start() for n in nodes]
    began, events = now(), []
    def done():
        for n in nodes:
            if missing := n.status()["missing"]:
                n.ok("POST", "/give-up"), events.append((n.n, round(now() - began), [sent.index(id) for id in missing]))
        return all(n.status()["messages"] >= 58 and n.status()["synced"] for n in nodes)
    assert until(done, 120, 2), [n.brief() for n in nodes]
    orders = [[sent.index(id) for id in n.ids()] for n in nodes]
    late = [sum(m.get("late", False) for m in n.log()) for n in nodes]
    jumps = [[(x, y) for x, y in zip(o, o[1:]) if y != x + 1] for o in orders]
    return all(o == sorted(o) for o in orders) and not any(late), f"jumps in the logs {jumps}; late {late}; give-ups (node, second, messages) {events}"

launch(case)
