#!/usr/bin/env python3
"""Bob keeps 200 KB of a channel. He writes three lines while he is offline, and Ann writes 300 KB meanwhile. He comes back, his lines are kept, and his retention
removes them with the start of Ann's. He scrolls back as docs/previews.md says: he gets his log's first message with the preview's `Message`, and pages from there with `Before`.
Right (docs/previews.md: previews let the user scroll back past the start of the log under a retention limit, and "reach all that the keepers still hold"): his log and those pages
together have every message. With `control` he is online when he writes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from reported import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    bob = sleeper(ann, retain_bytes=200_000)
    own = [bob.send(f"line {i}") for i in range(3)]
    if CONTROL:
        visit(bob)
    ids = own + [m["id"] for m in write(ann, 300, 1000)]
    wake(bob)
    assert synced(bob) and until(lambda: not bob.status()["outbox"] and own[-1] not in bob.ids(), 30), "Bob's lines were not trimmed"
    sleep(3), rest(bob)
    log = bob.ids()
    earlier, position = [], bob.ok("GET", f"/preview/{log[0]}")["position"]
    while page := bob.ok("GET", f"/preview?before={position}&limit=200")["messages"]:
        earlier, position = [m["id"] for m in page] + earlier, page[0]["position"]
    lacking = set(ids) - {*log, *earlier}
    assert all(bob.ok("GET", f"/preview/{id}") for id in lacking)
    return not lacking, f"the log has {len(log)} and the pages {len(earlier)} of {len(ids)} messages; {len(lacking)} that the keepers hold are in neither, {len(lacking & set(own))} of them Bob's"


launch(case)
