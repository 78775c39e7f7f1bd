#!/usr/bin/env python3
"""A fleet has --retain-age 20s. Ann and Bob each write a line a second, at the same moments, and stay awake with default settings. After 27 s one keeper is replaced. No fault.
Right (docs/keepers.md: "A new or refilled keeper deletes a message when its siblings do"): 12 s after the fleet is whole, the new keeper no longer holds the first line, which its siblings deleted long ago.
With `control` the keeper is only restarted. With `alone` only Ann writes."""
import contextlib, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.command("set", "--retain-age", "20s"), fleet.attach(ann)
    bob, record = Node(net).start().join(ann), Record(net)
    bob.ok("POST", "/sync?by=keepers", timeout=40), keep_apart([ann, bob])
    [record.write(author, 1) for author in ([ann] if "alone" in sys.argv else [ann, bob])], sleep(27)
    (fleet.keepers[0].kill(), fleet.start(fleet.keepers[0])) if "control" in sys.argv else fleet.replace(0)
    await_whole(fleet), sleep(12)
    def oldest(keeper):
        data = b""
        for path in glob.glob(keeper.dir + "/log/*/*"):
            with contextlib.suppress(OSError):  # a trim deletes files
                data += b"".join(part for _, part in stored(path).parts(b"no such text"))
        return round(max((now() - record.sent_at[id] for id, text in list(record.texts.items()) if text[:14].encode() in data), default=0))
    ages = list(map(oldest, fleet.keepers))
    return ages[0] < 32, f"{sys.argv[2:]} the oldest lines on the new keeper's disk and its siblings' are {ages} s old"

launch(case)
