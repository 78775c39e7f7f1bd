#!/usr/bin/env python3
"""While Ann, the moderator, sleeps, Cay joins through the keepers, syncs, and writes nothing. Dan can reach neither her nor the keepers.
Ann wakes, reaches Dan a second before the keepers, and revokes the invite, with no `partial`.
Right (docs/abuse.md: the call first catches up): Cay stays a member. With `control` Dan is off."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, dan, cay) = Fleet(net), [Node(net).start() for _ in range(3)]
    fleet.attach(ann.create(owner_key="5a" * 32)), dan.join(ann), linked([ann, dan]), chatter(dan, 2, readers=[ann])
    invite, key = ann.invite(), ann.ok("GET", "/invites")["invites"][0]["key"]
    sleep(3), ann.ok("POST", "/v1/node/sleep"), net.cut("far", [dan], [cay, *fleet.keepers]), "control" in sys.argv and dan.kill()
    cay.join(invite).ok("POST", "/sync?by=keepers", timeout=40), sleep(3), cay.ok("POST", "/v1/node/sleep")
    net.cut("slow", [ann], fleet.keepers), net.spawn(lambda: (sleep(1), net.heal("slow")))
    ann.ok("POST", "/v1/node/wake")
    answers = []
    assert until(lambda: answers.append(ann.call("POST", f"/invites/{key}/revoke", {})[0]) or 204 in answers, 40)
    sleep(3)
    stays = any(m["key"] == cay.key for m in ann.ok("GET", "/members")["members"])
    return stays, f"the call got {answers}; Cay is still a member: {stays}"

launch(case)
