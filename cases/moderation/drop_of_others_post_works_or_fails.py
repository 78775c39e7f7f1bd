#!/usr/bin/env python3
"""Ann mutes Bob, and drops a post that she has, but that Cat wrote.
Right (Go: "Drop makes these posts void"; other drops that would stand get ErrForbidden): the call fails, or the post is void. With `control` the post is Bob's."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    ann, bob, cat = club(net, 3)
    status = set_role(ann, bob, "reader", drop=[say(bob if CONTROL else cat, "rude", [ann])["post"]])
    return status != 204 or not shows(ann, "rude"), f"the call gave {status}, and the post is shown: {shows(ann, 'rude')}"

launch(case, 90)
