#!/usr/bin/env python3
"""No loss and no fault. In a channel of six with 40 messages a second, A resumes with 3,900 saved messages of 4,000 bytes, which the carrier publishes in about 45 s.
R, a neighbour of A's, calls Sync meanwhile.
Right ("declared missing only when no reachable peer holds it"): nobody reports a message missing, or gives one up, while its author is linked and holds it.
With `control` R does not call Sync. With `retain` all but A have a byte limit, and A was away for 14,000 messages."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    retain = "retain" in sys.argv[2:]
    *authors, b, r = nodes = net.members(6)
    def talk():
        while not sleep(1 / 40):
            b.post("hello")
    net.spawn(talk), sleep(4)
    a = next(n for n in authors if not n.status()["carrying"])
    if retain:
        [n.join(a, retain_bytes=200_000) for n in nodes if n not in (a, authors[-1])]
    a.ok("POST", "/pause")
    ids = [a.send(payload(f"m{i}", 4000)) for i in range(3900)]
    retain and chatter(b, 14000, readers=[r])
    a.ok("POST", "/resume"), sleep(4)
    "control" in sys.argv[2:] or net.spawn(lambda: r.call("POST", "/sync?wait=5"))
    began, wrong = now() - 4, []
    while a.status()["outbox"] and now() < began + 120:
        s = r.status()
        if set(s["missing"] + s["gaps"]) & set(ids) and any(k["addr"].startswith(a.ip + ":") for k in s["neighbours"]):
            wrong.append((round(now() - began), "missing" if s["missing"] else "given up"))
        sleep(0.5)
    late = sum(m.get("late", False) for m in r.log())
    return not wrong, f"R's reports of a message that its neighbour A holds: {wrong[:1] + wrong[-1:]}; the backlog took {now() - began:.0f} s; late in R's log: {late}"

launch(case)
