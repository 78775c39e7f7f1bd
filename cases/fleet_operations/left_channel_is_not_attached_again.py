#!/usr/bin/env python3
"""Ann has attached a fleet, and Bob sleeps. All three keepers lose their folders. Ann leaves the channel, and her node stays online. The operator accepts the loss.
Right (docs/keepers.md: the *member* that attached a channel attaches it again): a node that has left does not, so after 80 s the keepers have no channel on her account.
With `control` she discards the channel. With `alone` she is its only member."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    "alone" in sys.argv or sleeper(ann)
    assert kept(ann, ann.send("hello")), "the message was not kept"
    for k in fleet.keepers:
        k.kill(), shutil.rmtree(k.dir)
    ann.ok("DELETE", "?discard=true" if "control" in sys.argv else "")
    for k in fleet.keepers:
        fleet.start(k)
    sleep(8), fleet.command("accept-loss")
    channels = lambda: max(k["status"]["channels"] for k in json.loads(fleet.command("status", "--json"))["keepers"])
    began, revived = now(), until(channels, 80, 2)
    return not revived, f"after {now() - began:.0f} s the keepers have {revived} channel(s); Ann's node is leaving {len(ann.ok('GET', '/v1/node')['leaving'])}"

launch(case, 130)
