#!/usr/bin/env python3
"""Bob and three members cannot reach the keepers, which stay up, while Ann, the moderator, sleeps. Bob's post is confirmed by the three, and they all sleep. Their network heals.
A few seconds later Ann wakes and mutes Bob. The holders then wake.
Right (a confirmed post is not lost): the post stands, or the call fails with `partial`. With `control` nobody is cut off."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    fleet, (ann, bob, *others) = Fleet(net), club(net, 5)
    fleet.attach(ann), [n.ok("POST", "/sync?by=keepers", timeout=40) for n in (ann, bob, *others)], sleep(3), ann.ok("POST", "/v1/node/sleep")
    CONTROL or net.cut("keepers", (bob, *others), fleet.keepers)
    sleep(5)
    id = say(bob, "an innocent post", others)["id"]
    assert bob.state(id, 20) == "confirmed"
    sleep(1), [n.ok("POST", "/v1/node/sleep") for n in (bob, *others)], sleep(2)
    CONTROL or net.heal("keepers")
    sleep(8), ann.ok("POST", "/v1/node/wake")
    began, answer = now(), set_role(ann, bob, "reader")
    took = now() - began
    [n.ok("POST", "/v1/node/wake") for n in others], sleep(8)
    shown = [shows(n, "an innocent post") for n in (ann, *others)]
    return all(shown[1:]), f"the mute got {answer} in {took:.1f} s; Ann and the three holders show the confirmed post: {shown}"

launch(case, 175)
