#!/usr/bin/env python3
"""Bob joins from now while his node sleeps, and Ann writes 60 messages in 6 s. He wakes, with a round trip of 600 ms. Just after they have linked, Ann's process is frozen for 2.5 s.
Right (docs/promises.md, Exactly once): he gets all that was written after he joined, or it is reported. Up to eight newcomers try, each with a later freeze. With `control` there is no freeze."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from line import switch

def case(net):
    ann, bob, lost = Node(net).start(), Node(net).start(), {}
    switch(net, [ann, bob])(0.6, 0)
    for after in 0.4, 0.7, 1, 1.3, 0.1, 1.6, 2, 2.5:
        ann.create().send("old"), bob.ok("POST", "/v1/node/sleep"), sleep(1), bob.join(ann, from_now=True)
        ids = [(ann.send(f"after the join {i}"), sleep(0.1))[0] for i in range(60)]
        bob.ok("POST", "/v1/node/wake"), until(lambda: bob.status()["neighbours"], 20, 0.01), sleep(after)
        "control" in sys.argv or (ann.proc.send_signal(signal.SIGSTOP), sleep(2.5), ann.proc.send_signal(signal.SIGCONT))
        bob.ok("POST", "/sync?wait=60", timeout=70), until(lambda: set(ids) <= set(bob.ids()), 15)
        lost[after] = len(set(ids) - set(bob.ids())) * (not bob.status()["skipped"])
        if lost[after]:
            break
    return not any(lost.values()), f"messages lost unreported, by the freeze's delay: {lost}; synced={bob.status()['synced']} {bob.brief()}"

launch(case)
