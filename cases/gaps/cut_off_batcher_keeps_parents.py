#!/usr/bin/env python3
"""Five members keep 5 s of history in a busy channel. One lags for a moment. The carrier is cut off with a bundle of that one's messages that nobody else got, and writes.
The others write on until they have forgotten the IDs of that time, and the carrier returns.
Right: it has kept what its unconfirmed message rests on, so the others, who lack nothing, get the message at once and report no gap.
With `control` the member that is cut off is not the carrier."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    limits = dict(retain_seconds=5, retain_bytes=100_000)
    first = Node(net).start().create(**limits)
    nodes, writing, count = [first] + [Node(net).start().join(first, **limits) for _ in range(4)], {}, itertools.count()
    linked(nodes)
    def write(n):
        while n in writing:
            n.post(payload(f"m{next(count)}", 30)), sleep(writing.get(n, 0))
    writing.update({n: 0.012 for n in nodes}), [net.spawn(write, n) for n in nodes for _ in range(2)]
    sleep(8)
    carrier = until(lambda: next((n for n in nodes if n.status()["carrying"]), None), 30)
    away = next(n for n in nodes if (n is carrier) != (sys.argv[-1] == "control"))
    rest = [n for n in nodes if n is not away]
    slow = next(n for n in rest if n is not carrier)
    del writing[away]
    net.cut("slow", [n for n in nodes if n is not slow], [slow], one_way=True), sleep(0.3)
    for _ in range(2):
        assert away.state(away.send("confirmed"), wait=5) == "confirmed"
    net.cut("away", [away], rest, one_way=True), [slow.send("cites an older bundle") for _ in range(3)], sleep(0.2), net.isolate("away", away), net.heal("slow")
    said, began = away.send("written alone"), next(count)
    assert until(lambda: next(count) > began + 20_000, 120, 1)
    writing.clear(), sleep(8)
    assert not any(n.status()["gaps"] for n in rest)
    net.heal("away")
    assert until(lambda: away.status()["neighbours"], 45)
    met = now()
    came = until(lambda: rest[0].state(said) != "unknown", 70)
    took = now() - met
    sleep(2)
    gaps = [len(n.status()["gaps"]) for n in rest]
    return bool(came) and took < 20 and not any(gaps), f"the message {'came' if came else 'had not come'} {took:.0f} s after the link; gaps at the members that stayed: {gaps}"

launch(case, 300)
