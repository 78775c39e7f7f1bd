#!/usr/bin/env python3
"""SKEIN [control]. The keepers list two push services. Bob's phone is at one, and Cat's at the other. Cat's service answers 503 to the keeper that pushes,
as in an outage of one region, and takes its siblings' posts. Ann writes one line. In the control both services answer that keeper so.
Right (docs/visits.md: a push comes at least once): another keeper steps in, as it does in the control, so Cat gets a push. The case waits for 100 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from fcm import *


def case(net: Net) -> tuple[bool, str]:
    ann, pusher, services = two_sleepers(net)
    for service in services if "control" in sys.argv else services[1:]:
        service.status_for[pusher] = 503
    began = now()
    ann.send("the door is locked")
    until(lambda: pushes_since(services[1], began), 100)
    bob, cat = (pushes_since(service, began) for service in services)
    return bool(cat), f"Bob got {told(bob)}; Cat got {told(cat)}, and her service answered 503 to {sum(status == 503 for *_, status in services[1].log)} posts"


launch(case)
