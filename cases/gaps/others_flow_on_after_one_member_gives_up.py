#!/usr/bin/env python3
"""In a channel with keepers, an author vanishes with a question half sent and its follow-up out. All four members report the question missing. Only Xi gives it up, and writes one line.
Ann and Bob then write 5,500 messages at about 60 a second, while Cy sleeps. Neither has the follow-up or Xi's line, so none of those depends on the question. The keepers keep them all.
Right (docs/retention.md: "All other messages keep flowing", and each member decides for itself): within 45 s Ann, Bob and Cy have all 5,500. With `control` Xi gives nothing up."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from bulk import figures
from feeds import *


def case(net):
    fleet = Fleet(net)
    author, xi, *rest = nodes = net.members(5)
    ann, bob, cy = rest
    fleet.attach(author), kept(author, author.send("welcome")), [n.ok("POST", "/sync?by=keepers") for n in nodes], sleep(1)
    net.rule("narrow", f"ip saddr {author.ip} ip length > 600")
    author.send(payload("question", 3000)), sleep(0.5)
    follow_up = author.send("follow-up")
    assert until(lambda: all(n.status()["parked"] for n in nodes[1:]), 30), "the follow-up was not parked"
    author.kill()
    assert until(lambda: all(n.status()["missing"] for n in nodes[1:]), 90, 0.5), "the question was not reported"
    "control" in sys.argv or xi.ok("POST", "/give-up")
    assert until(lambda: kept(xi, xi.send("Never mind", "once")), 70), "Xi's line was not kept"
    cy.ok("POST", "/v1/node/sleep")
    ids = []
    def write(n):
        while len(ids) < 5500:
            status, reply = n.post(payload("talk", 4200))
            ids.append(reply["id"]) if status == 200 else sleep(1)
            sleep(1 / 40)
    [t.join() for t in [net.spawn(write, n) for n in (ann, bob)]]
    assert until(lambda: set(ids) <= set(xi.ids()), 60, 2) and not any(n.has(follow_up) for n in rest), "the messages did not spread, or are not independent"
    cy.ok("POST", "/v1/node/wake")
    costs = lambda: (sum(figures(n.proc.pid)["cpu"] for n in rest), sum(map(got_bytes, rest)))
    before, lacks = costs(), lambda: [len(set(ids) - set(n.ids())) for n in rest]
    until(lambda: not any(lacks()), 45, 5)
    cpu, got = (a - b for a, b in zip(costs(), before))
    return not any(lacked := lacks()), f"Ann, Bob and Cy lack {lacked} of the {len(ids)} independent messages; in the wait they used {cpu:.0f} s of CPU and downloaded {got >> 20} MB; Cy: {cy.brief()}"


launch(case, 480)
