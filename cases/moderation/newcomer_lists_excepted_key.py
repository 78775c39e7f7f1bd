#!/usr/bin/env python3
"""Ann revokes an invite, and shuts out Cat, who has never written, with `except`. Mia joins later by a new invite, and syncs.
Right (go doc Channel.Banned: the keys that a ban or a revocation has shut out; W13): her list of banned keys has Cat, as Ann's has, so that she could undo that.
With `control` Cat is banned instead."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    ann, bob, cat = club(net, 3)
    invite = ann.ok("GET", "/invites")["invites"][0]["key"]
    ann.ok("POST", f"/invites/{invite}/revoke", {"except": [] if CONTROL else [cat.key]})
    assert not CONTROL or set_role(ann, cat, "none") == 204
    mia = Node(net).start().join(ann)
    mia.ok("POST", "/sync"), sleep(5)
    assert mia.status()["records_synced"]
    listed = [cat.key in str(n.ok("GET", "/members?banned=true")) for n in (ann, bob, mia)]
    return all(listed), f"Ann, Bob and Mia list Cat as banned: {listed}"

launch(case)
