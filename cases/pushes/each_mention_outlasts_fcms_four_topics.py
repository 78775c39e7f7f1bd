#!/usr/bin/env python3
"""SKEIN [control]. Bob subscribes to his mentions at a mock of FCM, and his phone is then offline. Ann mentions him in eight messages.
Like FCM, the mock stores pushes under at most four Topics for one device, and up to 100 that have no Topic. In the control she mentions him four times.
Right (docs/mentions.md): "No later push replaces it, at the keepers or at the push service", so back online he gets a push of each mention."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from fcm import *


def case(net: Net) -> tuple[bool, str]:
    fleet, service = fleet_with_fcm(net)
    ann = Node(net).start().create()
    fleet.attach(ann)
    bob, device = Node(net).start().join(ann), Device(service, "/fcm/send/bob")
    bob.ok("PUT", "/subscription", device.subscription, timeout=40)
    bob.kill()
    ids = []
    for i in range(4 if "control" in sys.argv else 8):
        ids.append(ann.ok("POST", "/messages?mentions=" + bob.key, f"@bob {i}")["id"])
        if not kept(ann, ids[-1]):
            raise RuntimeError("a mention was not kept")
    if not until(lambda: len(service.taken(device)) >= len(ids), 20):
        raise RuntimeError("the keepers did not post each mention")
    sleep(25)  # the first reminders come too
    bob.start()
    got = {bob.ok("POST", "/v1/push", device.decrypt(body))["id"] for body in service.stored(device)}
    taken = service.taken(device)
    return got >= set(ids), (f"{len(got & set(ids))} of {len(ids)} mentions reach the phone; "
                             f"the service took {len(taken)} posts under {len({topic for _, topic, _ in taken})} Topics")


launch(case)
