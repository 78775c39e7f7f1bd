#!/usr/bin/env python3
"""Bob and Dan return while Cat, who alone holds what they have missed, is offline. Ten members that keep only 100 KB write five lines each, which wait behind the missing history.
Bob's app lists those once, as the chat page does. Then Bob and Dan take turns to write 60 lines, each after reading the last, and Cat returns. Nobody is restored, skips or gives up.
Right (docs/promises.md, Message.Late): none of those 60 lines is marked Late in any log, since each comes before all that was written after it. With `control` only five members write."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *


def case(net):
    cat, bob, dan, *others = net.members(13)
    [n.join(n, retain_bytes=100_000) for n in others], sleep(2)
    bob.kill(), dan.kill(), chatter(cat, 20, 30_000, others, rate=10)
    assert until(lambda: all(n.status()["floor"] for n in others), 40), "they have not trimmed"
    cat.kill()
    for _ in range(5):
        for n in others[:5 if "control" in sys.argv else 10]:
            last = n.send("hello")
            sleep(0.03)
    bob.start(), dan.start()
    assert until(lambda: bob.status()["missing"], 100, 1), "nothing is missing: " + bob.brief()
    shown = bob.ok("GET", "/blocked?limit=100")["messages"]
    lines = []
    for i in range(60):
        lines.append((bob, dan)[i % 2].send(f"line {i}"))
        assert until(lambda: bob.has(lines[-1]) and dan.has(lines[-1]), 30), "a line did not come"
    cat.start()
    assert until(lambda: all({last, *lines} <= set(n.ids()) for n in (bob, dan, cat)), 90, 1), "the logs did not become whole"
    logs = [[m for m in n.log() if m["id"] in lines] for n in (bob, dan, cat)]
    marked = [sum(bool(m.get("late")) for m in log) for log in logs]
    return not any(marked), f"Bob was shown {len(shown)} messages; the 60 lines are in order: {all([m['id'] for m in log] == lines for log in logs)}; Bob, Dan and Cat have {marked} of them marked"


launch(case, 300)
