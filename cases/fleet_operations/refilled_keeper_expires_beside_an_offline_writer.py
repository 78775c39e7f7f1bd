#!/usr/bin/env python3
"""A fleet has --retain-age 25s. Ann writes two lines a second. Cy's phone has slept since the start; after 28 s she writes a line, and it wakes. One keeper is then replaced. No fault.
Right (docs/keepers.md: "A new or refilled keeper deletes a message when its siblings do"): 13 s later the new keeper's oldest line is at most 10 s older than its siblings'.
With `control` Cy writes nothing."""
import contextlib, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.command("set", "--retain-age", "25s"), fleet.attach(ann)
    cy, record = Node(net).start().join(ann), Record(net)
    cy.ok("POST", "/sync?by=keepers", timeout=40), cy.ok("POST", "/v1/node/sleep"), record.write(ann, 2), sleep(28)
    "control" in sys.argv or cy.ok("POST", "/messages", b"written offline")
    cy.ok("POST", "/v1/node/wake"), sleep(4), fleet.replace(0), await_whole(fleet), sleep(13)
    def oldest(keeper):
        data = b""
        for path in glob.glob(keeper.dir + "/log/*/*"):
            with contextlib.suppress(OSError):  # a trim deletes files
                data += b"".join(part for _, part in stored(path).parts(b"no such text"))
        return round(max((now() - record.sent_at[id] for id, text in list(record.texts.items()) if text[:14].encode() in data), default=0))
    ages = list(map(oldest, fleet.keepers))
    return ages[0] <= max(ages[1:]) + 10, f"{sys.argv[2:]} the oldest lines on the new keeper's disk and its siblings' are {ages} s old"

launch(case)
