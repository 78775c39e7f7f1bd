#!/usr/bin/env python3
"""Ann writes 200 messages while Cy sleeps. Bob skips them, and Dan joins from now. Both sync, and sleep. Then Cy, still offline, writes 3 messages that
mention both, and comes online. In the control Cy syncs before he writes.
Right (docs/previews.md, docs/mentions.md): nobody has given those 3 up, and both logs get them. So both summaries count them, and list them as mentions."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    say(ann, 5)
    bob, cy = sleeper(ann), sleeper(ann)
    say(ann, 200)
    bob.ok("POST", "/skip", timeout=40), wake(bob), pocket(bob)
    phones = {"the skipper": bob, "the member from now": sleeper(ann, from_now=True)}
    pocket(ann)
    if CONTROL:
        wake(cy)
    mentions = write(cy, 3, mentions=",".join(phone.key for phone in phones.values()))
    cy.ok("POST", "/v1/node/wake"), await_kept(cy, mentions[-1]), pocket(cy), sleep(1)
    right, lines = True, []
    for name, phone in phones.items():
        told = summary(phone)
        wake(phone)
        if [m["id"] for m in phone.log() if m.get("mentioned")] != mentions:
            raise RuntimeError(f"the log of {name} did not get the mentions")
        right &= told["new"] == 3 and told.get("mentions") == mentions
        lines.append(f"{name} was told of {told['new']} new messages and {len(told.get('mentions', []))} mentions, with more_mentions {told.get('more_mentions', False)}")
    return right, "; ".join(lines) + "; the next Sync brought each of them 3 mentions"


launch(case)
