#!/usr/bin/env python3
"""One keeper is down while three phones join an owned channel and write. It returns, cut off from its siblings. The moderator reaches only that one, and revokes the invite.
Right (docs/keepers.md): a keeper that is not ready does not count, so the call fails as partial, or the three stay. With `control` nothing is cut."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create(owner_key="11" * 32)
    fleet.attach(ann), kept(ann, ann.send("welcome"))
    invite, (stale, *others) = ann.invite(), fleet.keepers
    sleep(1), ann.ok("POST", "/v1/node/sleep"), stale.kill(), sleep(7)
    phones = [Node(net).start().join(invite) for _ in range(3)]
    for p in phones:
        p.ok("POST", "/sync?by=keepers"), kept(p, p.send("hello")), p.ok("POST", "/v1/node/sleep")
    if "control" not in sys.argv:
        net.cut("split", [stale, ann], others)
    fleet.start(stale), ann.ok("POST", "/v1/node/wake")
    status = ann.call("POST", f"/invites/{ann.ok('GET', '/invites')['invites'][0]['key']}/revoke", {})[0]
    net.heal("split"), ann.ok("POST", "/sync?by=keepers")
    void = sum(bool(m.get("void")) for m in ann.log())
    return not void, f"the revocation got {status}, and {void} of 3 kept messages are void"

launch(case)
