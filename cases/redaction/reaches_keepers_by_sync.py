#!/usr/bin/env python3
"""A moderator's phone wakes, redacts a post, syncs with the keepers and sleeps, at 20% loss. A reader wakes 2 s later, and syncs with the keepers. That is done 25 times.
Right (docs/abuse.md, "Sync covers bans and redactions"): the reader has the post erased. With `control` the moderator stays awake for 3 s more."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, mod = Fleet(net), Node(net).start().create(owner_key="11" * 32)
    fleet.attach(mod)
    bob, ids = Node(net).start().join(mod), [mod.send(f"spam {i}") for i in range(25)]
    kept(mod, ids[-1]), bob.ok("POST", "/sync?by=keepers"), sleep(2), bob.ok("POST", "/v1/node/sleep"), net.loss(20)
    for i, id in enumerate(ids):
        mod.ok("POST", "/v1/node/wake"), mod.ok("POST", "/redactions", {"posts": [mod.ok("GET", f"/messages/{id}")["post"]]})
        mod.ok("POST", "/sync?by=keepers"), sleep(3 * ("control" in sys.argv)), mod.ok("POST", "/v1/node/sleep"), sleep(2)
        bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync?by=keepers"), bob.ok("POST", "/v1/node/sleep")
        if not bob.ok("GET", f"/messages/{id}").get("erased"):
            bob.ok("POST", "/v1/node/wake"), sleep(10)
            return False, f"the reader's sync lacked redaction {i}; 10 s later it had it: {bool(bob.ok('GET', f'/messages/{id}').get('erased'))}"
    return True, "every redaction reached the reader"

launch(case)
