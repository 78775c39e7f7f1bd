#!/usr/bin/env python3
"""Cy, who reaches no keeper, writes a long message that mentions Bob, and a short one. Only the short one gets through before Cy's phone dies. Bob's app gives the missing one up, and sleeps.
Cy returns, and both messages are kept. In the control Bob gives nothing up.
Right (docs/previews.md, docs/retention.md: the node still asks for a message that no member seemed to have had): Bob's summary counts and lists the mention that his next Sync brings."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, (ann, bob, cy) = Fleet(net), net.members(3)
    fleet.attach(ann), say(ann, 3), wake(bob), wake(cy)
    net.cut("keepers", [cy], fleet.keepers), sleep(4)
    net.rule("long", f"ip saddr {cy.ip} ip length > 700")
    mention = write(cy, 1, size=3000, mentions=bob.key)[0]
    sleep(1)
    short = cy.send("short")
    if not until(lambda: bob.status()["parked"], 20):
        raise RuntimeError("Bob did not get the short message")
    cy.kill()
    if not until(lambda: mention in bob.status()["missing"], 90, 1):
        raise RuntimeError("Bob missed nothing: " + bob.brief())
    if not CONTROL:
        bob.ok("POST", "/give-up"), until(lambda: bob.has(short), 10)
    pocket(bob), net.heal("long"), net.heal("keepers"), cy.start(), await_kept(cy, short), pocket(cy), sleep(1)
    had, told = set(bob.ids()), summary(bob)
    wake(bob)
    came = [id for id in bob.ids() if id not in had]
    if mention not in came:
        raise RuntimeError("the Sync did not bring the mention")
    return told["new"] == len(came) and told.get("mentions") == [mention], (
        f"the summary has {told['new']} new and {len(told.get('mentions', []))} mentions, with more_mentions {told.get('more_mentions', False)}; the next Sync brought {len(came)}, with the mention")


launch(case)
