#!/usr/bin/env python3
"""Bob is a reader. He is given a writer's invite, joins with it, wakes, syncs with the keepers, stays for 3 s and sleeps. The moderator then syncs, and revokes that invite.
Right (docs/abuse.md): those who have used an invite stay, so Bob is still a writer. With `control` he also writes, and waits until that is kept."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create(owner_key="11" * 32)
    fleet.attach(ann)
    reader, writer = (ann.ok("POST", "/invites", {"role": role}) for role in ("reader", "writer"))
    bob = Node(net).start().join(reader["invite"])
    bob.ok("POST", "/sync?by=keepers"), bob.ok("POST", "/v1/node/sleep")
    bob.join(writer["invite"]).ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync?by=keepers"), "control" in sys.argv and kept(bob, bob.send("thanks"))
    sleep(3), bob.ok("POST", "/v1/node/sleep")
    before = bob.status()["role"]
    ann.ok("POST", f"/invites/{writer['key']}/revoke", {}), ann.ok("POST", "/sync?by=keepers")
    bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync?by=keepers")
    return bob.status()["role"] == "writer", f"Bob was a {before}, and is now a {bob.status()['role']}"

launch(case)
