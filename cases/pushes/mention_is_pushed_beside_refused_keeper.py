#!/usr/bin/env python3
"""The gateway answers 403 to the keeper that pushes, as after a change of its token that has missed one server, and takes the other two keepers' posts.
Bob subscribes to his mentions, and Cy to all messages. Ann mentions Bob every 5 s for a minute. In the control that keeper gets 503 instead.
Right (docs/mentions.md): if the keeper that was to push cannot get through, another pushes within about 10 s. The case allows 25 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    views = [Service("127.0.0.1") for _ in range(3)]  # one gateway, as each keeper sees it
    fleet, waiting = Fleet(net, "--push-gateway", views[0].url), views[0].waiting
    for keeper, view in zip(fleet.keepers, views):
        view.waiting = waiting
        net.spawn(net.inside(keeper.ns, view.server).serve_forever)
    ann = Node(net).start().create()
    fleet.attach(ann)
    bob, cy = sleeper(ann), sleeper(ann)
    bobs, cys = Device(views[0], "/bob"), Device(views[0], "/cy")
    bob.ok("PUT", "/subscription", bobs.subscription, timeout=40), cy.ok("PUT", "/subscription", cys.subscription | {"mentions_only": False}, timeout=40)
    say(ann, 1, mentions=bob.key)
    if not until(lambda: waiting["/bob"] and waiting["/cy"], 20):
        raise RuntimeError("the first mention was not pushed")
    for phone in bob, cy:
        wake(phone), pocket(phone)
    max(views, key=lambda view: view.posts[201]).status = 503 if CONTROL else 403

    sent, came, began = {}, {bobs: {}, cys: {}}, now()
    while now() < began + 90 and (len(sent) < 12 or sent.keys() - came[bobs].keys()):
        if len(sent) < 12 and now() >= began + 5 * len(sent):
            sent[say(ann, 1, mentions=bob.key)[0]] = now()
        for device, times in came.items():
            for body in list(waiting[device.path].values()):
                times.setdefault(ann.ok("POST", "/v1/push", device.decrypt(body))["id"], now())
        sleep(0.3)
    waits = [round(came[bobs].get(id, now()) - at) for id, at in sent.items()]
    ordinary = [round(came[cys][id] - at) for id, at in sent.items() if id in came[cys]]
    return max(waits) <= 25, f"the mentions were pushed after {waits} s, and Cy's ordinary pushes came after {ordinary} s"


launch(case)
