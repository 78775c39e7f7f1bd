#!/usr/bin/env python3
"""Max, a moderator with no signal, mutes Sam, which fails with 409. Ann bans Sam. Max's phone restarts, syncs, and repeats the mute within seconds.
Right (docs/abuse.md: the key stays banned, also if you repeat a failed mute within a minute; Admin: after an error or a crash, repeat the call): Sam stays banned.
With `control` the phone does not restart."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    fleet, (ann, max_, sam) = Fleet(net), club(net, 3)
    fleet.attach(ann), say(sam, "spam", [ann, max_]), set_role(ann, max_, "moderator", owner_key=OWNER), max_.ok("POST", "/sync?by=keepers")
    net.isolate("radio", max_)
    assert set_role(max_, sam, "reader") == 409 and set_role(ann, sam, "none") == 204
    CONTROL or (max_.kill(), max_.start())
    net.heal("radio"), max_.ok("POST", "/sync?by=keepers", timeout=40)
    status = set_role(max_, sam, "reader")
    ann.ok("POST", "/sync")
    read = until(lambda later=ann.send("now that he is gone"): sam.has(later), 15)
    return not read and sam.status()["role"] == "none", f"the repeat got {status}; Sam's role is {sam.status()['role']}, and he has Ann's later message: {read}"

launch(case)
