#!/usr/bin/env python3
"""Bob is 400 long messages behind, on a line of 0.3 Mbit/s. Ann mentions him, and his node opens the push. He previews that message and the newest page, wakes the channel, and answers.
In the control he only previews, and his node does not open the push.
Right (docs/previews.md): an answer to a previewed message follows it already, so it is saved and kept while the log is still catching up."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    service = Service("127.0.0.1")
    fleet = Fleet(net, "--push-gateway", service.url)
    for keeper in fleet.keepers:
        net.spawn(net.inside(keeper.ns, service.server).serve_forever)
    ann = Node(net).start().create()
    fleet.attach(ann)
    say(ann, 3)
    bob, device = sleeper(ann), Device(service, "/bob")
    bob.ok("PUT", "/subscription", device.subscription, timeout=40)
    say(ann, 400, size=3000)
    question = say(ann, 1, mentions=bob.key)[0]
    if not until(lambda: service.waiting["/bob"], 20):
        raise RuntimeError("the mention was not pushed")
    pocket(ann), thin(bob, 0.3)
    if not CONTROL:
        bob.ok("POST", "/v1/push", device.decrypt(next(iter(service.waiting["/bob"].values()))))
    bob.ok("GET", f"/preview/{question}"), bob.ok("GET", "/preview?limit=5"), bob.ok("POST", "/v1/node/wake")
    began, refusals = now(), []
    while (reply := bob.call("POST", f"/messages?answers={question}", b"yes", {"Idempotency-Key": "key"}, timeout=40))[0] != 200 and now() < began + 90:
        refusals.append(reply[1].get("error"))
    if reply[0] == 200:
        await_kept(bob, reply[1]["id"])
    return not refusals and now() < began + 15, f"the answer took {now() - began:.0f} s, and was refused {len(refusals)} times {refusals[:1]}; {bob.brief()}"


launch(case)
