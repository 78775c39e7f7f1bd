#!/usr/bin/env python3
"""All three keepers are down while Ann, the moderator, sleeps. Bob's post is confirmed by three members, and they all sleep. The keepers return, 2 s apart, and the fleet is whole.
The last of them then dies. Ann wakes and mutes Bob. The holders then wake.
Right (docs/abuse.md: the call fails for "a key that has not called the keepers since all three were down"): the post stands, or the call fails with `partial`.
With `control` it stays up."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *
from feeds import await_whole

def case(net):
    fleet, (ann, bob, *others) = Fleet(net), club(net, 5)
    fleet.attach(ann), [n.ok("POST", "/sync?by=keepers", timeout=40) for n in (ann, bob, *others)], sleep(3), ann.ok("POST", "/v1/node/sleep")
    [k.kill() for k in fleet.keepers], sleep(5)
    id = say(bob, "an innocent post", others)["id"]
    assert bob.state(id, 20) == "confirmed"
    sleep(1), [n.ok("POST", "/v1/node/sleep") for n in (bob, *others)], sleep(2)
    [(fleet.start(k), sleep(2)) for k in fleet.keepers], await_whole(fleet)
    CONTROL or fleet.keepers[2].kill()
    sleep(5), ann.ok("POST", "/v1/node/wake")
    answer, reply = ann.call("PUT", f"/members/{bob.key}", {"role": "reader"}, timeout=40)
    [n.ok("POST", "/v1/node/wake") for n in others], sleep(8)
    shown = [shows(n, "an innocent post") for n in (ann, *others)]
    return all(shown[1:]), f"the mute got {answer} {reply}; Ann and the three holders show the confirmed post: {shown}"

launch(case, 175)
