#!/usr/bin/env python3
"""SKEIN [control]. Bob's browser has one endpoint at a mock of FCM, and is online. He subscribes to a lively channel, and to his mentions in a quiet one.
The lively one gets a line each second for 50 s, and Ann then mentions him in the other. Like FCM, the mock lets 20 pushes with a Topic through to one device,
and then one in each 3 minutes. It delays none that has no Topic. In the control the lively channel gets only 10 lines.
Right (docs/mentions.md, docs/visits.md): the mention reaches his device within 10 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from fcm import *

BURST, REFILL = 20, 180


def deliveries(taken: list) -> dict[bytes, float]:
    """When each push reaches the device. One that waits is replaced by a later one with its Topic, which keeps its place in line."""
    tokens, last, waiting, delivered = BURST, taken[0][0], {}, {}
    for at, topic, body in taken:
        tokens, last = min(BURST, tokens + (at - last) / REFILL), at
        if topic is None or tokens >= 1:
            delivered[body], tokens = at, tokens - (topic is not None)
        else:
            waiting[topic] = body
    # At best, all that waits goes out with the next token.
    return delivered | {body: last + (1 - tokens) * REFILL for body in waiting.values()}


def case(net: Net) -> tuple[bool, str]:
    fleet, service = fleet_with_fcm(net)
    ann, bob, device, channels = Node(net).start(), Node(net).start(), Device(service, "/fcm/send/bob"), []
    for only_mentions in False, True:
        fleet.attach(ann.create())
        bob.join(ann).ok("PUT", "/subscription", device.subscription | {"mentions_only": only_mentions}, timeout=40)
        channels.append(ann.channel)
    bob.kill()  # his tab is closed, and a service worker shows the pushes
    for i in range(10 if "control" in sys.argv else 50):
        ann.ok("POST", f"/v1/channels/{channels[0]}/messages", f"line {i}"), sleep(1)
    sleep(3)
    before, sent_at = len(service.taken(device)), now()
    id = ann.ok("POST", "/messages?mentions=" + bob.key, "@bob the door is locked")["id"]
    sleep(6)
    taken = service.taken(device)
    bob.start()
    times = [at for body, at in deliveries(taken).items() if bob.ok("POST", "/v1/push", device.decrypt(body))["id"] == id]
    if not times:
        raise RuntimeError("the keepers did not post the mention")
    return min(times) - sent_at < 10, (f"the mention reaches the device after {min(times) - sent_at:.1f} s; "
                                       f"{sum(topic is not None for _, topic, _ in taken[:before])} of {before} earlier pushes had a Topic")


launch(case)
