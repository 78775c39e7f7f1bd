#!/usr/bin/env python3
"""Bob joins from now with no signal. Ann then writes 20 messages, which Cy confirms. Her clock is corrected by a minute forward. Bob's signal comes back, and he meets her first.
With `own`, it is Bob's clock that is corrected, by 10 s back.
Right (docs/promises.md, Exactly once): he gets all that was written after he joined, or what he goes without is reported in `skipped`. With `control` no clock is set."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from clock import shift_clock

def case(net):
    (ann, cy), bob = net.members(2), Node(net).start()
    chatter(ann, 5, readers=[cy]), sleep(2), net.isolate("signal", bob), bob.join(ann, from_now=True), sleep(2)
    ids = [(ann.send(f"after the join {i}"), sleep(0.5))[0] for i in range(20)]
    "control" in sys.argv or (shift_clock(bob.proc, -10) if "own" in sys.argv else shift_clock(ann.proc, 60))
    sleep(2), net.cut("slow", [bob], [cy]), net.heal("signal"), until(lambda: bob.status()["neighbours"], 40), sleep(2), net.heal("slow")
    bob.ok("POST", "/sync?wait=60", timeout=70), until(lambda: set(ids) <= set(bob.ids()), 15)
    lacked, s = set(ids) - set(bob.ids()), bob.status()
    return not lacked or s["skipped"] > 0, f"after Sync Bob lacks {len(lacked)} of the 20 messages written after his join; synced={s['synced']} {bob.brief()}"

launch(case, 175)
