#!/usr/bin/env python3
"""A fleet has --retain-age 20s. A phone sends a message, and is switched off. Every 12 s the operator replaces one keeper, in turn.
Right (docs/keepers.md, `fleet set --help`: "Remove messages of this age"): after 75 s no keeper gives that message to a phone that has slept.
With `control` the keepers are only restarted. With `once` there is one replacement, and the phone wakes after 29 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *


def case(net: Net) -> tuple[bool, str]:
    fleet, author = Fleet(net), Node(net).start().create()
    fleet.command("set", "--retain-age", "20s"), fleet.attach(author)
    reader = sleeper(author)
    id = author.send("the old text")
    assert kept(author, id)
    began = now()
    author.kill()
    for turn in range(1 if "once" in sys.argv else 6):
        sleep(max(0, began + 12 * (turn + 1) - now()))
        keeper = fleet.keepers[turn % 3]
        (keeper.kill(), fleet.start(keeper)) if "control" in sys.argv else fleet.replace(turn % 3)
        await_whole(fleet)
    sleep(max(0, began + (29 if "once" in sys.argv else 75) - now()))
    age = now() - began
    reader.ok("POST", "/v1/node/wake"), fleet.attach(reader), reader.call("POST", "/sync?by=keepers&wait=8")
    served = reader.has(id)
    return not served, f"{age:.0f} s after it was kept, the keepers {'still serve' if served else 'no longer serve'} the message"


launch(case)
