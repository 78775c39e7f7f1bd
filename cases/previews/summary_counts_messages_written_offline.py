#!/usr/bin/env python3
"""Cy writes 3 messages while he is offline. Ann meanwhile writes 1,000, and Bob reads those and sleeps. Then Cy comes online, and his 3 are kept.
In the control Ann writes 300.
Right (docs/previews.md): Bob's summary says that 3 are new. A count of up to 100 is exact."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    say(ann, 5)
    bob, cy = sleeper(ann), sleeper(ann)
    offline = write(cy, 3)
    say(ann, 300 if CONTROL else 1000), wake(bob), pocket(ann, bob)
    cy.ok("POST", "/v1/node/wake"), await_kept(cy, offline[-1]), pocket(cy), sleep(1)
    new, had = summary(bob)["new"], len(bob.ids())
    wake(bob)
    if len(bob.ids()) - had != 3:
        raise RuntimeError(f"the Sync brought {len(bob.ids()) - had} messages")
    return new == 3, f"the summary said that {new} are new, and the next Sync brought 3"


launch(case)
