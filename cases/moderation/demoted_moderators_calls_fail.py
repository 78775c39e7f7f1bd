#!/usr/bin/env python3
"""In a channel with keepers, the owner demotes three moderators while they are asleep, cut off or killed. Each then invites and redacts:
at once, and again when it is back. Right (docs/abuse.md): no such call succeeds, and the post stays. The owner's calls succeed offline.
With `control` nobody is demoted, and the calls succeed once the moderator is back."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    fleet, (ann, bob, *mods) = Fleet(net), club(net, 5)
    fleet.attach(ann)
    assert all(set_role(ann, m, "moderator", owner_key=OWNER) == 204 for m in mods)
    post = say(bob, "an innocent post", [ann, *mods])["post"]
    [n.ok("POST", "/sync?by=keepers", timeout=40) for n in (bob, *mods)]
    asleep, cut, killed = mods
    asleep.ok("POST", "/v1/node/sleep"), net.isolate("radio", cut), killed.kill()
    assert CONTROL or all(set_role(ann, m, "writer", owner_key=OWNER, keep=[]) == 204 for m in mods)
    ann.ok("POST", "/sync?by=keepers", timeout=40), ann.ok("POST", "/v1/node/sleep"), bob.ok("POST", "/v1/node/sleep")
    calls = lambda n, post, **more: [n.call("POST", "/invites", {"role": "writer", **more})[0], n.call("POST", "/redactions", {"posts": [post], **more})[0]]
    away, owner = calls(asleep, post) + calls(cut, post), calls(ann, "07" * 20, owner_key=OWNER)
    net.loss(10)
    back = calls(killed.start(), post)
    asleep.ok("POST", "/v1/node/wake")
    back += calls(asleep, post)
    net.heal("radio")
    back += calls(cut, post)
    net.loss(0), bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync?by=keepers", timeout=40)
    shown = shows(bob, "an innocent post")
    ok = away == [409] * 4 and owner == [201, 204] and (back == [201, 204] * 3 if CONTROL else set(back) <= {403, 409}) and shown != CONTROL
    return ok, f"away the calls got {away}, and back {back}; the sleeping owner got {owner}; Bob shows the post: {shown}"

launch(case, 200)
