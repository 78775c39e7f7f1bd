#!/usr/bin/env python3
"""Bob writes twice. Cay, a moderator who joined from now, sleeps, and the owner makes Bob a moderator too. Cay wakes and purges Bob, which is refused with 403.
Right (docs/owned.md: that ban cannot reach a key that has been appointed unseen): Bob's earlier posts stand. With `control` Cay has the whole history."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    fleet, (ann, bob) = Fleet(net), club(net, 2)
    fleet.attach(ann)
    posts = [say(bob, f"post {i}", [ann])["id"] for i in range(2)]
    for i in range(12):
        kept(ann, ann.send("later")), sleep(1)
    cay = Node(net).start().join(ann, from_now=not CONTROL)
    cay.ok("POST", "/sync", timeout=40), set_role(ann, cay, "moderator", owner_key=OWNER), cay.ok("POST", "/sync?by=keepers")
    assert cay.status()["role"] == "moderator" and cay.has(posts[0]) == CONTROL
    cay.ok("POST", "/v1/node/sleep")
    assert set_role(ann, bob, "moderator", owner_key=OWNER) == 204
    net.isolate("radio", cay), net.spawn(lambda: (sleep(0.5), net.heal("radio"))), cay.ok("POST", "/v1/node/wake")
    status = set_role(cay, bob, "none", redact=True)
    sleep(2), [n.ok("POST", "/sync") for n in (cay, ann, bob)]
    void = [bool(ann.ok("GET", f"/messages/{id}").get("void")) for id in posts]
    return not any(void), f"the purge got {status}; Bob is a {bob.status()['role']}; at Ann his posts are void: {void}"

launch(case)
