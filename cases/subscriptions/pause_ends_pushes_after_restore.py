#!/usr/bin/env python3
"""Bob makes a backup, subscribes, and is restored. He pauses the channel, with the keepers in reach.
Right (docs/visits.md): `Pause` suspends this device's pushes. With `control` the backup is made after the subscription.
With `changed` the backup has an earlier endpoint. Needs ntfy."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

from ntfy import Gateway, Endpoint

def case(net):
    gateway, fleet, ann, pushes = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start().create(), []
    fleet.attach(ann)
    bob = Node(net).start().join(ann)
    backup = lambda: net.inside(bob.ns, lambda: sh(net.binary, "backup", "--dir", bob.dir, bob.dir + ".tar"))
    subscribe = lambda: bob.ok("PUT", "/subscription", Endpoint(gateway, pushes.append).subscription, timeout=40)
    bob.ok("POST", "/sync?by=keepers"), "changed" in sys.argv and subscribe(), backup(), subscribe(), "control" in sys.argv and backup()
    bob.kill(), shutil.rmtree(bob.dir), os.mkdir(bob.dir, 0o700), sh("tar", "-xf", bob.dir + ".tar", "-C", bob.dir)
    bob.start().ok("POST", "/sync?by=keepers"), bob.ok("POST", "/pause"), sleep(10)
    if not kept(ann, ann.send("news")):
        raise RuntimeError("the message was not kept")
    sleep(25)
    return not pushes, f"the paused channel got {len(pushes)} pushes"

launch(case)
