#!/usr/bin/env python3
"""In a channel with keepers, an author vanishes with a question half sent and its follow-up out. Both other members give the question up, write 10 lines that are kept, and sleep.
Then Cy joins with default settings, and reaches only the keepers.
Right (docs/retention.md: a node on its first catch-up gives up by itself what all its neighbours have given up): within 100 s Cy has the 10 lines, and his Sync succeeds.
With `control` Ann stays awake."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *


def case(net):
    fleet = Fleet(net)
    author, ann, bob = nodes = net.members(3)
    fleet.attach(author), kept(author, author.send("welcome")), [n.ok("POST", "/sync?by=keepers") for n in nodes], sleep(1)
    net.rule("narrow", f"ip saddr {author.ip} ip length > 600")
    author.send(payload("question", 3000)), sleep(0.5)
    follow_up = author.send("follow-up")
    assert until(lambda: all(n.status()["parked"] for n in (ann, bob)), 30), "the follow-up was not parked"
    author.kill()
    assert until(lambda: all(n.status()["missing"] for n in (ann, bob)), 90, 0.5), "the question was not reported"
    [n.ok("POST", "/give-up") for n in (ann, bob)]
    assert until(lambda: ann.has(follow_up) and bob.has(follow_up), 10), "the follow-up did not come"
    lines = [(n, n.send(f"line {i}")) for i in range(5) for n in (ann, bob)]
    assert until(lambda: all(kept(*line) for line in lines), 70), "the lines were not kept"
    invite = ann.invite()
    [n.ok("POST", "/v1/node/sleep") for n in ([bob] if "control" in sys.argv else [ann, bob])], sleep(2)
    cy, began = Node(net).start().join(invite), now()
    state = lambda: (len({id for _, id in lines} - set(cy.ids())), cy.call("POST", "/sync?wait=2")[0])
    right = until(lambda: state() == (0, 204), 100, 1)
    return right, f"after {now() - began:.0f} s Cy (lacks of the 10 lines, gets from Sync) {state()}; {cy.brief()}"


launch(case, 300)
