#!/usr/bin/env python3
"""Bob has slept through 6 MB, and wakes on 4 Mbit/s. Only keepers are awake.
Right (docs/embedding.md): from 2 s after the wake until the backlog has come, his status says that he is catching up and how far behind he is, and lists whom he is in touch with. With `control` he gets it from Ann, and there are no keepers."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from bulk import *

def case(net):
    control, ann, bob = "control" in sys.argv, Node(net).start(), Node(net).start()
    ann.create()
    if not control:
        Fleet(net).attach(ann), kept(ann, ann.send("hello"))
    bob.join(ann).ok("POST", "/sync"), sleep(2), bob.ok("POST", "/v1/node/sleep")
    bulk(ann, 6000, 1000, 4)
    if not control:
        if not until(lambda id=ann.send("last"): kept(ann, id), 90):
            raise RuntimeError("the backlog was not kept")
        ann.ok("POST", "/v1/node/sleep"), sleep(1)
    sh("tc", "qdisc", "replace", "dev", f"v{bob.n}", "root", "tbf", "rate", "4mbit", "burst", "4k", "latency", "200ms")
    bob.ok("POST", "/v1/node/wake")
    sleep(2)
    seen, end = [], now() + 60
    while now() < end and (status := bob.status())["messages"] < 5000:
        seen.append(status["catching_up"] and status["behind"] > 0 and len(status["neighbours"]) > 0), sleep(0.1)
    if len(seen) < 10:
        raise RuntimeError(f"the catch-up was not seen: {bob.brief()}")
    return sum(seen) >= 0.9 * len(seen), f"he said so in {sum(seen)} of {len(seen)} looks at his status"

launch(case)
