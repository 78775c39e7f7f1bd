#!/usr/bin/env python3
"""While Ann, the moderator, sleeps, the other members lose their route to the keepers and to Dan. A post of Bob is confirmed by three of them, who stay online. Ann wakes and mutes Bob.
She reaches everybody, but her packets to those members are lost for half a second, as in mute_asks_reachable_holders.py.
Right (CHANGELOG: a moderator who is behind voids no post that keepers or members in reach hold): the post stands, or the call fails with `partial`. With `control` Dan is asleep."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    fleet, (ann, bob, dan, *others) = Fleet(net), club(net, 6)
    fleet.attach(ann), [n.ok("POST", "/sync?by=keepers", timeout=40) for n in (ann, bob, dan, *others)]
    sleep(4), ann.ok("POST", "/v1/node/sleep"), CONTROL and dan.ok("POST", "/v1/node/sleep"), net.cut("route", [dan, *fleet.keepers], [bob, *others])
    assert bob.state(say(bob, "an innocent post", others)["id"], 20) == "confirmed"
    sleep(5), net.cut("loss", [ann], [bob, *others]), net.spawn(lambda: (sleep(0.5), net.heal("loss"))), ann.ok("POST", "/v1/node/wake")
    began, answer = now(), set_role(ann, bob, "reader")
    took = now() - began
    until(lambda: not shows(others[0], "an innocent post"), 15)
    shown = [shows(n, "an innocent post") for n in others]
    return all(shown), f"the mute got {answer} in {took:.1f} s; the three online holders show the confirmed post: {shown}"

launch(case, 120)
