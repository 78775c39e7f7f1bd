#!/usr/bin/env python3
"""Dan's node joined as a reader, by an invite that has since been revoked. The owner uses that node to make a writer's invite for somebody else, and the node restarts.
Right (W1; docs/abuse.md: the owner's key acts "from any node", and `Invite` only makes an invite): Dan is still a reader. With `control` his invite is not revoked."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    owner = os.urandom(32).hex()
    ann = Node(net).start().create(owner_key=owner)
    invite = ann.ok("POST", "/invites", {"role": "reader"})
    dan = Node(net).start().join(invite["invite"])
    linked([ann, dan])
    "control" in sys.argv or ann.ok("POST", f"/invites/{invite['key']}/revoke", {})
    dan.ok("POST", "/sync"), dan.ok("POST", "/invites", {"role": "writer", "owner_key": owner})
    dan.kill(), dan.start().ok("POST", "/sync")
    status = dan.post("by a reader")[0]
    sleep(1), ann.ok("POST", "/sync")
    role = next(m["role"] for m in ann.ok("GET", "/members")["members"] if m["key"] == dan.key)
    return (role, status) == ("reader", 403), f"Ann lists Dan as a {role}, his send gave {status}, and she shows {sum(bool(m.get('payload')) for m in ann.log())} post of his"

launch(case, 90)
