#!/usr/bin/env python3
"""Six members write 80 messages a second. In mid-stream the round trip goes from 20 to 400 ms, with 15% loss, as from Wi-Fi to a poor mobile line.
Right: the stream goes on, and no message takes 10 s to reach everybody. With `control` the line is that slow from the start."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from line import switch

def case(net):
    nodes = [Node(net).start() for _ in range(6)]
    line = switch(net, nodes)
    line(*((0.4, 0.15) if "control" in sys.argv[2:] else (0.02, 0)))
    nodes[0].create(), [n.join(nodes[0]) for n in nodes[1:]], linked(nodes), sleep(3)
    refused, sent, seen, end = [], {}, {n: {} for n in nodes}, now() + 41
    def talk(n):
        while (t := now()) < end:
            status, reply = n.post("x" * 100)
            sent.update({reply["id"]: t} if status == 200 else {}), refused.extend([status] * (status != 200))
            sleep(6 / 80)
    def read(n, after=""):
        while not sleep(0.15):
            for m in n.ok("GET", "/messages?limit=1000" + after)["messages"]:
                seen[n][m["id"]], after = now(), "&after=" + m["position"]
    [net.spawn(read, n) for n in nodes]
    writers = [net.spawn(talk, n) for n in nodes]
    sleep(6), line(0.4, 0.15), [t.join() for t in writers]
    until(lambda: all(len(got) >= len(sent) for got in seen.values()), 60)
    worst = max(got.get(id, now()) - t for id, t in sent.items() for got in seen.values())
    return worst < 10 and not refused, f"the slowest of {len(sent)} messages took {worst:.1f} s; {len(refused)} sends were refused"

launch(case)
