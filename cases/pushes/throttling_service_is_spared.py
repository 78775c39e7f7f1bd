#!/usr/bin/env python3
"""SKEIN [control]. Ten sleepers subscribe at a mock of FCM. It answers 429 with no Retry-After, as FCM and Apple's service do over a quota. Ann writes one line.
In the control the answer has "Retry-After: 60".
Right (Firebase, "Best practices when sending FCM messages at scale": wait 60 s after a 429 with no Retry-After, and at least 10 s before any retry):
in the first 9 s, no keeper posts twice to one endpoint. So there are at most three posts for each."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from fcm import *


def case(net: Net) -> tuple[bool, str]:
    fleet, service = fleet_with_fcm(net)
    ann = Node(net).start().create()
    fleet.attach(ann)
    devices = [Device(service, f"/fcm/send/{i}") for i in range(10)]
    for device in devices:
        phone = Node(net).start().join(ann)
        phone.ok("PUT", "/subscription", device.subscription | {"mentions_only": False}, timeout=40)
        phone.kill()
    service.status, service.headers = 429, {"Retry-After": "60"} if "control" in sys.argv else {}
    ann.send("hello")
    if not until(lambda: service.log, 20):
        raise RuntimeError("nothing was posted")
    sleep(30)
    began = service.log[0][0]
    times = [at - began for at, path, *_ in service.log if path == devices[0].path]
    early = sum(at - began < 9 for at, *_ in service.log)
    return early <= 3 * len(devices), (f"{early} posts to {len(devices)} endpoints in 9 s, and {len(service.log)} in 30 s; "
                                       f"one endpoint got them at {' '.join(f'{t:.1f}' for t in times)} s")


launch(case)
