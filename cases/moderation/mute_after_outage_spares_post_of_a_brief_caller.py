#!/usr/bin/env python3
"""The keepers are down while Ann, the moderator, sleeps. Bob's post is confirmed by three members, and they all sleep. The keepers return.
Bob's key then calls them without handing the post in: his app wakes for 0.2 s (or `secs=N`), and sleeps again. With `laptop` it is his other device that syncs.
With `sync` his own app calls Sync, which passes.
Ann wakes and mutes Bob. Right (docs/abuse.md): the mute fails as partial, or the confirmed post stands. With `control` nothing of Bob's calls."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    fleet, (ann, bob, *others) = Fleet(net), club(net, 5)
    fleet.attach(ann), [n.ok("POST", "/sync?by=keepers", timeout=40) for n in (ann, bob, *others)]
    if "laptop" in sys.argv:
        laptop = Node(net)
        bob.kill(), sh("cp", "-a", bob.dir, laptop.dir), bob.start(), laptop.new_device().start()
        laptop.channel = bob.channel
        laptop.ok("POST", "/sync?by=keepers", timeout=40), sleep(3), laptop.ok("POST", "/v1/node/sleep")
    sleep(3), ann.ok("POST", "/v1/node/sleep"), [k.kill() for k in fleet.keepers], sleep(5)
    id = say(bob, "an innocent post", others)["id"]
    assert bob.state(id, 20) == "confirmed"
    sleep(1), [n.ok("POST", "/v1/node/sleep") for n in (bob, *others)], sleep(2)
    if "restart" in sys.argv:
        bob.kill()
        bob.flags = ("--asleep",)
        bob.start()
    [fleet.start(k) for k in fleet.keepers], sleep(8)
    caller = laptop if "laptop" in sys.argv else bob
    if not CONTROL:
        caller.ok("POST", "/v1/node/wake")
        if "sync" in sys.argv or "laptop" in sys.argv:
            caller.ok("POST", "/sync?by=keepers", timeout=40)
        else:
            sleep(next((float(word[5:]) for word in sys.argv if word.startswith("secs=")), 0.2))
        caller.ok("POST", "/v1/node/sleep")
    sleep(3), ann.ok("POST", "/v1/node/wake")
    owed = bob.status().get("owed")
    answer = set_role(ann, bob, "reader")
    [n.ok("POST", "/v1/node/wake") for n in (bob, *others)], sleep(8)
    shown = [shows(n, "an innocent post") for n in (ann, *others)]
    return all(shown), f"{sys.argv[2:]} Bob owed {owed}; the mute got {answer}; Ann and the three holders show the confirmed post: {shown}; for Bob it is {bob.state(id)}"

launch(case, 175)
