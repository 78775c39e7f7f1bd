#!/usr/bin/env python3
"""Bob has slept through 24 MB of a channel that is still busy. He wakes on 4 Mbit/s with 15% loss, and writes twice a second while he catches up.
Right: each message is kept and confirmed long before he has caught up, and is still confirmed after a kill. The last line has the waits.
With `visit` he has only his keepers, and otherwise he links to the members too. With `control` he is not behind."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from bulk import *

SENDS, LIMIT = 30, 10

def case(net: Net) -> tuple[bool, str]:
    ann, cay, dan, bob = net.members(4)
    Fleet(net).attach(ann), kept(ann, ann.send("hello"))
    until(lambda: bob.status().get("fleet"), 10), sleep(2)
    if "control" not in sys.argv:
        bob.ok("POST", "/v1/node/sleep")
    for writer in [net.spawn(bulk, n, 8000, 1000, 4) for n in (ann, cay, dan)]:
        writer.join()
    if not until(lambda id=ann.send("last"): kept(ann, id), 90):
        raise RuntimeError("the backlog was not kept")
    stop = threading.Event()
    talk([ann, cay, dan], 60, 120, stop), sleep(5)
    sh("tc", "qdisc", "replace", "dev", f"v{bob.n}", "root", "tbf", "rate", "4mbit", "burst", "4k", "latency", "200ms")
    net.rule("lossy", *[f"ip {end} {bob.ip} numgen random mod 100 < 15" for end in ("saddr", "daddr")])
    bob.ok("POST", "/v1/node/wake")
    if "visit" not in sys.argv:
        bob.call("POST", "/ephemeral", b"typing"), until(lambda: any(n.get("linked", True) for n in bob.status()["neighbours"]), 25), sleep(2)
    ids, waits = [], []

    def write(i: int) -> None:
        began, id = now(), bob.send(f"line {i}")
        answer = bob.call("GET", f"/messages/{id}?wait={LIMIT}&until=kept")[1]
        ids.append(id), waits.append(now() - began if answer.get("kept") and answer["state"] == "confirmed" else LIMIT)

    for writer in [(net.spawn(write, i), sleep(0.5))[0] for i in range(SENDS)]:
        writer.join()
    behind = count(ann) - count(bob)
    bob.kill(), net.isolate("offline", bob), bob.start(), stop.set()
    if behind < 2000 and "control" not in sys.argv:
        raise RuntimeError(f"Bob was only {behind} behind in the end")
    still = sum(bob.state(id) == "confirmed" for id in ids)
    waits.sort()
    return waits[-1] < LIMIT and still == SENDS, (f"{behind} behind, the median wait is {waits[SENDS // 2]:.2f} s and the longest {waits[-1]:.2f} s "
                                                  f"({LIMIT} s stands for more); {still} of {SENDS} are confirmed after a kill")

launch(case)
