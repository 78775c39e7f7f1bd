#!/usr/bin/env python3
"""A spammer and Bob are cut off, and Bob gets a post. The moderator's purge succeeds. The cut ends, and the moderator's node is stopped with SIGTERM just as that post arrives. It starts again.
Right (docs/abuse.md: the moderator's node redacts posts that arrive later): the text is erased. With `control` the node stops 2 s later."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    fleet, (mod, spammer, bob) = Fleet(net), club(net, 3)
    fleet.attach(mod), kept(spammer, say(spammer, "spam", [mod, bob])["id"])
    net.cut("cut", [spammer, bob], [mod, *fleet.keepers])
    id = say(spammer, "illegal text", [bob])["id"]
    assert set_role(mod, spammer, "none", redact=True) == 204
    spammer.kill(), bob.send("what is this?"), net.heal("cut")
    assert until(lambda: mod.has(id), 60, 0.01)
    CONTROL and sleep(2), mod.proc.terminate(), mod.proc.wait(), mod.start()
    [n.ok("POST", "/sync", timeout=40) for n in (mod, bob)]
    holders = lambda: [name for name, n in (("moderator", mod), ("Bob", bob)) if stores(n, "illegal text")]
    return until(lambda: not holders(), 30, 1), f"the purge got 204; the text is in the files of {holders()}"

launch(case)
