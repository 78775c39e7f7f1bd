#!/usr/bin/env python3
"""A fleet has --retain-age 40s. A message is kept, and its author is switched off. After 33 s one keeper is replaced, and the fleet is whole again. A second keeper then dies.
Right (docs/keepers.md: "A new or refilled keeper deletes a message when its siblings do"): after 62 s, long after the third has deleted the message, the new keeper neither holds nor serves it.
With `control` no keeper dies."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *

def case(net):
    fleet, author = Fleet(net), Node(net).start().create()
    fleet.command("set", "--retain-age", "40s"), fleet.attach(author)
    reader, id = sleeper(author), author.send("the old text of the chat")
    assert kept(author, id)
    began = now()
    author.kill(), sleep(33), fleet.replace(0), await_whole(fleet)
    "control" in sys.argv or fleet.keepers[1].kill()
    sleep(max(0, began + 62 - now()))
    holds = [any(b"the old text" in stored(p) for p in glob.glob(k.dir + "/log/**", recursive=True) if os.path.isfile(p)) for k in fleet.keepers[::2]]
    reader.ok("POST", "/v1/node/wake"), fleet.attach(reader), reader.call("POST", "/sync?by=keepers&wait=8")
    served = reader.has(id)
    return not any(holds) and not served, f"after 62 s the new keeper and the third hold it: {holds}; a sleeper gets it: {served}"

launch(case)
