#!/usr/bin/env python3
"""SKEIN [control] [subscribe]. Dan has paused a channel, and resumes it (or with `subscribe`, first subscribes) while his line is down for 16 s. His node sleeps.
Ann writes meanwhile, and the line returns. His push service answers 503 to the keeper that pushes, and takes its siblings' posts. In the control it takes all.
Right (docs/push-services.md: "If a service fails for one keeper alone, a sibling pushes to its devices after about 5 s"): Dan gets a push within 60 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fcm import *

def case(net):
    ann, pusher, (_, service) = two_sleepers(net)
    dan, device = Node(net).start().join(ann), Device(service, "/push/dan")
    target = device.subscription | {"mentions_only": False}
    dan.ok("POST", "/sync?by=keepers"), dan.log()
    if "subscribe" not in sys.argv:
        dan.ok("PUT", "/subscription", target), dan.ok("POST", "/pause")
    sleep(3), net.isolate("line", dan)
    dan.call("PUT", "/subscription?wait=1", target) if "subscribe" in sys.argv else dan.ok("POST", "/resume")
    dan.ok("POST", "/v1/node/sleep"), sleep(1)
    assert kept(ann, ann.send("news"))
    sleep(15)
    if "control" not in sys.argv:
        service.status_for[pusher] = 503
    net.heal("line")
    assert until(lambda: not dan.status().get("owed"), 60), "the keepers did not get the call"
    began = now()
    got = until(lambda: service.taken(device), 60)
    return bool(got), f"Dan got {len(got)} pushes; his service refused {sum(l[1] == device.path and l[4] != 201 for l in service.log)} posts"

launch(case)
