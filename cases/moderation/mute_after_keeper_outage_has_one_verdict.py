#!/usr/bin/env python3
"""The keepers are down while Ann, the moderator, sleeps. Bob's post is confirmed by three members, and they all sleep. The keepers return.
A few seconds later Ann wakes and mutes Bob, and overrides the refusal that this would get. The holders then wake.
Right (docs/abuse.md): nobody in Ann's reach knows of the post, so the mute succeeds and the post is void at every member alike. Bob is told so, and a second call that keeps the post
shows it again everywhere. With `control` the keepers stay up, and the post stands throughout."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    fleet, (ann, bob, *others) = Fleet(net), club(net, 5)
    fleet.attach(ann), [n.ok("POST", "/sync?by=keepers", timeout=40) for n in (ann, bob, *others)], sleep(3), ann.ok("POST", "/v1/node/sleep")
    CONTROL or [k.kill() for k in fleet.keepers]
    sleep(5)
    post = say(bob, "an innocent post", others)
    id = post["id"]
    assert bob.state(id, 20) == "confirmed"
    sleep(1), [n.ok("POST", "/v1/node/sleep") for n in (bob, *others)], sleep(2)
    CONTROL or [fleet.start(k) for k in fleet.keepers]
    sleep(8), ann.ok("POST", "/v1/node/wake")
    began, answer = now(), set_role(ann, bob, "reader", **{} if CONTROL else {"keep": []})
    took = now() - began
    [n.ok("POST", "/v1/node/wake") for n in (bob, *others)], sleep(8)
    shown, state = [shows(n, "an innocent post") for n in (ann, *others)], bob.state(id)
    report = f"the mute got {answer} in {took:.1f} s; Ann and the three holders show the confirmed post: {shown}; for Bob it is {state}"
    if CONTROL or answer != 204 or any(shown) or state != "void":
        return CONTROL and answer == 204 and all(shown) and state == "confirmed", report
    answer = set_role(ann, bob, "reader", keep=[post["post"]])
    revived = answer == 204 and until(lambda: all(shows(n, "an innocent post") for n in (ann, bob, *others)), 40)
    return revived, f"{report}; keeping it got {answer}, and all show it: {revived}"

launch(case, 175)
