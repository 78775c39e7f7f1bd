#!/usr/bin/env python3
"""A plain copy that knows itself must not take a retry while it is still fetching from a neighbour that holds the first try.

X keeps everything, and its two neighbours keep 3 MB. X's folder is copied. More than 3 MB is written, and X sends under a key.
The copy is put back, and starts on a line of 200 kbit/s. Both neighbours are linked all the time, and hold that message.

Right: the retry is refused, or returns the first ID.
Wrong: the trimmed history is reported missing while the catch-up runs. That ends the wait, and the retry posts twice.

usage: slow_copy_posts_once.py SKEIN [control]     control leaves the line fast
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    x, *rest = nodes = net.members(3)
    for n in rest:
        n.join(n, retain_bytes=3_000_000)
    x.send("first", "k0"), sleep(4)
    x.proc.terminate(), x.proc.wait(), sh("cp", "-a", x.dir, x.dir + ".copy"), x.start(), linked(nodes)
    chatter(rest[0], 450, 8000, nodes, rate=45)
    if x.state(first := x.send("pay 10", "order-17"), 30) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    x.kill(), chatter(rest[0], 80, 8000, rest, rate=45), sleep(3)
    if not all(n.status()["floor"] and n.has(first) for n in rest):
        raise RuntimeError("the neighbours have not trimmed, or lack the message")
    if "control" not in sys.argv:
        sh("tc", "qdisc", "add", "dev", f"v{x.n}", "root", "tbf", "rate", "200kbit", "burst", "10k", "latency", "300ms")
    shutil.rmtree(x.dir), os.rename(x.dir + ".copy", x.dir), x.start()
    began = now()
    again = until(lambda: x.post("pay 10", "order-17")[1].get("id"), 100, 1)
    line = f"after {now() - began:.0f} s the retry {'is refused' if not again else 'has the same ID' if again == first else 'has another ID'}; {x.brief()}"
    if again and again != first and "control" not in sys.argv:
        sh("tc", "qdisc", "del", "dev", f"v{x.n}", "root"), until(lambda: rest[0].has(again), 40, 1)
        line += f"; a reader has the text {sum(base64.b64decode(m['payload']) == b'pay 10' for m in rest[0].log())} times"
    return again in (None, first), line

launch(case)
