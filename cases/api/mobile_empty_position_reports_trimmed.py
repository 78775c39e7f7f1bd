#!/usr/bin/env python3
"""A phone app joins a channel with a retention limit, and is ended before it has stored a position, so that is still "". Retention removes
messages that were written after the join. The app then reads from its stored position, as docs/embedding.md shows.
Right (T6; go doc mobile.Channel.After, "it fails after a trim"; bd7c819): it gets every message, or the code `trimmed`.
With `control` it has stored the first message's position. It needs go."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from phone import *

def case(net):
    ann = Node(net).start().create()
    bob = Phone(net).start().join(ann.invite())
    bob.c.Sync(10000), bob.node.SetDiskBudget(2 << 20)
    first = ann.send("first")
    assert until(lambda: bob.c.After("", 1), 20), "the first message did not come"
    position, got = (bob.c.After("", 1)[0]["Position"], 1) if "control" in sys.argv else ("", 0)
    for i in range(300):
        last = ann.send(payload(f"m{i}", 20000))
    assert until(lambda: bob.c.State(last, 0) == "confirmed" and not bob.c.Start().startswith("0"), 60), "nothing was trimmed"
    while page := attempt(bob.c.After, position, 100):
        if isinstance(page, Thrown):
            return page.code == "trimmed", f"the app is told: {page}"
        position, got = page[-1]["Position"], got + len(page)
    return got == 301, f"the app read {got} of 301 messages, with no error"

launch(case)
