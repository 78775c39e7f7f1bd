#!/usr/bin/env python3
"""Bob's spam is kept, and he switches off for good. The keepers restart in turn, as for an upgrade, and the fleet is whole after each. Later two of them restart together, as when they share a machine.
The third stays up and ready. That is repeated up to eight times, since it is a race, and Ann mutes Bob after each.
Right (docs/abuse.md: the call fails only if all three were down): each mute succeeds. With `control` the two restart one after the other.
With `refill` one keeper is wiped, and another restarts just after it."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *
from feeds import await_whole

def case(net):
    fleet, (ann, bob, cy) = Fleet(net), club(net, 3)
    fleet.attach(ann), [n.ok("POST", "/sync?by=keepers", timeout=40) for n in (ann, bob, cy)]
    assert kept(bob, say(bob, "spam", [ann, cy])["id"])
    sleep(1), bob.kill()
    def restart(*keepers):
        [k.kill() for k in keepers]
        if "refill" in sys.argv and len(keepers) > 1:
            shutil.rmtree(keepers[0].dir)
        [fleet.start(k) for k in keepers], await_whole(fleet), sleep(1)
    [restart(k) for k in fleet.keepers]
    for turn in range(1, 9):
        [restart(k) for k in fleet.keepers[:2]] if CONTROL else restart(*fleet.keepers[:2])
        if set_role(ann, bob, "reader") != 204:
            sleep(15)
            status, reply = ann.call("PUT", f"/members/{bob.key}", {"role": "none"})
            return status == 204, f"after restart {turn} the mute was refused, and 15 s later a ban got {status} {reply}"
        assert set_role(ann, bob, "writer") == 204
    return True, "all eight mutes succeeded"

launch(case, 200)
