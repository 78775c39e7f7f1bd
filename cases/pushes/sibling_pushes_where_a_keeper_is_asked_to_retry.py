#!/usr/bin/env python3
"""SKEIN [control] [all] [429]. Cat subscribes to her mentions (with `all`, to all messages). Her push service answers the keeper that pushes with 503 and
`Retry-After: 1`, as FCM and many balancers do in an outage of one region, and takes its siblings' posts. Ann mentions her. The control's 503 has no such header.
With `429` the answer is a bare 429, which asks all keepers for a minute, so the push takes longer than the case waits.
Right (docs/push-services.md: "If a service fails for one keeper alone, a sibling pushes to its devices after about 5 s"): Cat gets a push. The case waits for 100 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fcm import *

def case(net):
    ann, pusher, (service, other) = two_sleepers(net)
    cat, device = Node(net).start().join(ann), Device(service, "/push/cat")
    cat.ok("POST", "/sync?by=keepers"), cat.ok("PUT", "/subscription", device.subscription | {"mentions_only": "all" not in sys.argv}), cat.kill(), sleep(3)
    service.status_for[pusher] = other.status_for[pusher] = 429 if "429" in sys.argv else 503
    if "control" not in sys.argv and "429" not in sys.argv:
        service.headers = other.headers = {"Retry-After": "1"}
    began = now()
    assert kept(ann, ann.ok("POST", "/messages?mentions=" + cat.key, b"the door is locked")["id"])
    got = until(lambda: service.taken(device), 100)
    return bool(got), f"Cat got {told([at - began for at, *_ in got])}; her service refused {sum(l[1] == device.path and l[4] != 201 for l in service.log)} posts"

launch(case)
