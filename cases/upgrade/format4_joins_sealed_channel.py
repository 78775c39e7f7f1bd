#!/usr/bin/env python3
"""SKEIN FOURTH_RELEASE. Ann has upgraded, makes a channel and invites Bob, who has not. He joins and writes a line, hears nobody, upgrades, and pastes the invite again.
Right (docs/upgrading.md): the invite is refused. Or his folder opens whole, and they read each other. His line reaches Ann, or he can still read it. With `control` he upgrades first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, ann = net.binary, Node(net).start().create()
    welcome = ann.send("welcome")
    net.binary = new if "control" in sys.argv else os.path.abspath(sys.argv[2])
    bob = Node(net).start()
    if (refusal := bob.call("POST", "/v1/join", {"invite": ann.invite()})[1]).get("code") == "bad_invite":
        return True, "the old release refuses the invite: " + refusal["error"]
    line = bob.join(ann).send("anybody there?", "1")
    bob.kill()
    net.binary = new
    state, aside = bob.start().state(line), [c["reason"] for c in bob.ok("GET", "/v1/node")["set_aside"]]
    linked_at_once = bool(state and until(lambda: bob.has(welcome), 15))
    bob.join(ann)
    reads, arrived = bool(until(lambda: bob.has(welcome), 15)), bool(until(lambda: ann.has(line), 5))
    return (reads and not aside and bool(state or arrived),
            f"his line is {state}, and reaches Ann: {arrived}; he reads her at once: {linked_at_once}, and after joining again: {reads}; set aside: {aside}")

launch(case)
