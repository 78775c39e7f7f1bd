#!/usr/bin/env python3
"""SKEIN [control] [restart]. Bob keeps 200 KB of a channel. He writes 40 lines offline while Ann writes 300 KB, and his retention later removes them. His app gets his log's first message
with the preview's `Message`, and keeps its position. It pages back from there by 20, and later does so again from the same position, as when the user opens the chat again.
With `restart` the node restarts between `Message` and the only paging. With `control` the app calls `Message` again before the second paging.
Right (docs/previews.md: previews "reach all that the keepers still hold"): nothing is left out."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from reported import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    bob = sleeper(ann, retain_bytes=200_000)
    own = [bob.send(f"line {i}") for i in range(40)]
    ids = own + [m["id"] for m in write(ann, 300, 1000)]
    wake(bob)
    assert synced(bob) and until(lambda: not bob.status()["outbox"] and own[-1] not in bob.ids(), 30), "Bob's lines were not trimmed"
    sleep(3), rest(bob)
    log = bob.ids()
    def lacking(position):
        left = set(ids) - set(log)
        while page := bob.ok("GET", f"/preview?before={position}&limit=20")["messages"]:
            left, position = left - {m["id"] for m in page}, page[0]["position"]
        return len(left)
    start = bob.ok("GET", f"/preview/{log[0]}")["position"]
    if "restart" in sys.argv:
        bob.kill(), bob.start()
    else:
        assert not lacking(start), "the first paging left some out"
    if CONTROL:
        assert bob.ok("GET", f"/preview/{log[0]}")["position"] == start and bob.ids() == log
    left = lacking(start)
    return not left, f"{left} messages that the keepers hold are in neither the log nor the pages"

launch(case)
