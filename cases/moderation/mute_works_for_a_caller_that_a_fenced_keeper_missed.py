#!/usr/bin/env python3
"""All three keepers restart, 2 s apart, while Bob is off. Later one of them (an argument names the seat) is cut off for 17 s. Meanwhile Bob starts, has spam kept, and switches off for good.
The fleet is whole again, and the other two keepers restart in turn. Ann mutes Bob.
Right (docs/abuse.md: the call fails for "a key that has not called the keepers since all three were down"; Bob has): the mute succeeds. With `control` no keeper is cut off."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *
from feeds import await_whole

def case(net):
    fleet, (ann, bob, cy) = Fleet(net), club(net, 3)
    fleet.attach(ann), [n.ok("POST", "/sync?by=keepers", timeout=40) for n in (ann, bob, cy)]
    bob.kill(), [k.kill() for k in fleet.keepers], sleep(2)
    [(fleet.start(k), sleep(2)) for k in fleet.keepers], await_whole(fleet), sleep(3)
    seat = next((int(a) for a in sys.argv[2:] if a.isdigit()), 2)
    last = fleet.keepers[seat]
    CONTROL or net.isolate("cut", last)
    sleep(8), bob.start().ok("POST", "/sync?by=keepers", timeout=40)
    assert kept(bob, say(bob, "spam", [ann, cy])["id"])
    sleep(1), bob.ok("POST", "/v1/node/sleep"), sleep(1), bob.kill(), sleep(8), net.heal("cut"), sleep(3), await_whole(fleet)
    for k in fleet.keepers[:seat] + fleet.keepers[seat + 1:]:
        k.kill(), fleet.start(k), await_whole(fleet), sleep(2)
    sleep(5)
    status, reply = ann.call("PUT", f"/members/{bob.key}", {"role": "reader"}, timeout=40)
    return status == 204, f"the mute got {status} {reply}"

launch(case, 175)
