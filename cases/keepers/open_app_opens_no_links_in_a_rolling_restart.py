#!/usr/bin/env python3
"""An app stays open in 30 quiet kept channels, and has no links. The keepers are restarted one at a time, each for 2 s. The operator waits
until all are ready, and 6 s more, before the next. So two keepers work throughout.
Right (docs/waking.md: a node with over 16 kept channels awake stays with its keepers): it has no links at the end. With `control` none is restarted."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *

def case(net):
    fleet, ann, phone = Fleet(net), Node(net).start(), Node(net).start()
    for _ in range(30):
        fleet.attach(ann.create()), phone.join(ann)
    phone.ok("POST", "/v1/node/sync?wait=60", timeout=70), sleep(2), phone.ok("POST", "/v1/node/sleep"), ann.kill()
    sleep(1), phone.ok("POST", "/v1/node/wake"), sleep(8)
    def links():
        return sum(n.get("linked", True) for c in phone.ok("GET", "/v1/channels")["channels"] for n in c["neighbours"])
    assert not links(), "the phone had links before"
    seen = []
    for keeper in fleet.keepers:
        if "control" not in sys.argv:
            keeper.proc.terminate(), keeper.proc.wait(), sleep(2), fleet.start(keeper), await_whole(fleet)
        sleep(6), seen.append(links())
    return not seen[-1], f"links after each restart: {seen}"

launch(case)
