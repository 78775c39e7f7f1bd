#!/usr/bin/env python3
"""Bob sends while asleep, and has been muted and unmuted meanwhile, so the message is void. His app does not note the result. He leaves, joins again from now, and his app retries with the same key.
Right (docs/abuse.md: a retry returns it with the state `void`; B8): the retry says void, or Ann shows the text. With `control` he joins with all history."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    ann, bob = club(net, 2)
    say(bob, "hello", [ann]), bob.ok("POST", "/v1/node/sleep")
    assert set_role(ann, bob, "reader", keep=[]) == set_role(ann, bob, "writer") == 204
    bob.send("the news", "draft"), bob.ok("POST", "/v1/node/wake"), chatter(ann, 6, rate=1), bob.ok("DELETE", "")
    assert until(lambda: not bob.ok("GET", "/v1/node")["leaving"], 20)
    bob.join(ann, from_now=not CONTROL).ok("POST", "/sync", timeout=40)
    status, retry = bob.post("the news", "draft")
    shown = until(lambda: shows(ann, "the news"), 5)
    return retry.get("state") == "void" or shown, f"the retry gives {status} {retry}; Ann shows the text: {shown}"

launch(case, 120)
