#!/usr/bin/env python3
"""Bob has a channel with keepers. He also accepts Cy's invite to a channel that has none, while Cy's phone sleeps. Each time that he opens his app, it wakes the node and
asks for summaries for its first screen, with the tutorial's 30 s of patience.
Right (docs/previews.md: ErrNoKeepers comes at once if "the channel has no fleet", and at the deadline if "no two keepers have answered"): the list comes within 15 s,
at least from the second start on. With `control` Cy's phone is awake when Bob joins."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from town import *

def case(net):
    town = Town(net)
    ann, bob, cy = (town.phone().start() for _ in range(3))
    ann.app.Foreground(), bob.app.Foreground(), cy.app.Foreground()
    town.channel("lunch", [ann, bob])
    invite = cy.node.Create("chess", town.introducer).Invite()
    sleep(1), CONTROL or cy.app.Background(0)
    bob.node.Join(invite, False), sleep(5), cy.app.Background(0)
    took = []
    for _ in range(3):
        bob.app.Background(0), bob.kill(), bob.start().app.Foreground()
        began = now()
        errors = [s["Error"] for s in bob.node.Summaries(30000) if s["Error"]]
        took.append(round(now() - began, 1))
    return max(took[1:]) < 15, f"the list of channels took {took} s; {errors}"

launch(case, 150)
