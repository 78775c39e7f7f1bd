#!/usr/bin/env python3
"""SKEIN [control] [503] [lively]. The push service answers 429 to the keeper that pushes, as a limit by address does, and takes the posts of the two others. With `503` it answers that keeper
503 with Retry-After: 10, as a gateway's front in one zone does. Ann mentions Bob. With `lively` she does so every 20 s, and he waits 260 s. In the control it answers a bare 503.
Right (docs/push-services.md: "If a service fails for one keeper alone, a sibling pushes to its devices after about 5 s"; docs/mentions.md): Bob's mention is pushed within 80 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fcm import *

class Asked(dict):
    """Notes which keeper posts first."""
    first = None
    def get(self, keeper, default):
        self.first = self.first or keeper
        return super().get(keeper, default)

def case(net):
    fleet, service = fleet_with_fcm(net)
    ann, device, service.status_for = Node(net).start().create(), Device(service, "/push/bob"), Asked()
    fleet.attach(ann)
    bob = Node(net).start().join(ann)
    bob.ok("PUT", "/subscription", device.subscription, timeout=40), await_whole(fleet), sleep(3)
    mention = lambda: ann.ok("POST", "/messages?mentions=" + bob.key, "@bob")["id"]
    mention()
    assert until(lambda: service.taken(device), 20), "the first mention was not pushed"
    bob.ok("POST", "/sync?by=keepers"), bob.log(), sleep(1), bob.kill(), sleep(5)
    service.status_for[service.status_for.first] = 503 if {"control", "503"} & set(sys.argv) else 429
    service.headers = {"Retry-After": "10"} if "503" in sys.argv else {}
    began, id = now(), mention()
    assert kept(ann, id)
    net.spawn(lambda: [(sleep(20), mention()) for _ in range(12 * ("lively" in sys.argv))])
    got = until(lambda: [at - began for at, _, body in service.taken(device) if ann.ok("POST", "/v1/push", device.decrypt(body))["id"] == id], 260 if "lively" in sys.argv else 80, 0.5)
    return bool(got), f"Bob got {told(got)}; the service answered {[(round(at - began), status) for at, *_, status in service.log if at > began]}"

launch(case, 330)
