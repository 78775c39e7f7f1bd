#!/usr/bin/env python3
"""A moderator with no signal asks twice for an invite, and then once more with `partial`. A newcomer uses what it gets.
Right (docs/abuse.md): every invite that the node stores was given to the caller, and the override gives one that admits.
GET /invite also works offline after the node's own invite was revoked. With `control` the moderator has its network."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    mod, bob = club(net, 2)
    say(bob, "hello", [mod])
    listed = lambda: {invite["key"] for invite in mod.ok("GET", "/invites")["invites"]}
    mod.ok("POST", f"/invites/{listed().pop()}/revoke", {"partial": True})
    CONTROL or net.isolate("radio", mod)
    own, before = mod.call("GET", "/invite")[0], listed()
    answers = [mod.call("POST", "/invites", {"role": "writer", **more}) for more in ({}, {}, {"partial": True})]
    statuses, lost = [status for status, _ in answers], listed() - before - {reply.get("key") for _, reply in answers}
    report = f"the calls got {statuses}, {len(lost)} stored invites were given to nobody, and GET /invite got {own}"
    if lost or statuses != ([201] * 3 if CONTROL else [409, 409, 201]) or own != 200:
        return False, report
    net.heal("radio")
    cat = Node(net).start().join(answers[-1][1]["invite"])
    say(cat, "I am in", [mod, bob])
    return shows(bob, "I am in"), report

launch(case, 120)
