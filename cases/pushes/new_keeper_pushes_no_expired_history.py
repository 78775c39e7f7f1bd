#!/usr/bin/env python3
"""No fault. Bob has read 40 messages in each of 12 channels, and they have expired at the keepers. Two keepers are replaced. Ann's app starts, and writes one more in each.
Right (docs/visits.md: "A channel pushes its newest message", "not to a visitor whose app has read it"): Bob is pushed that one, and none of the expired.
With `control` no keeper is replaced. With `one` just one is. Needs ntfy."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

from ntfy import Gateway, Endpoint

def case(net):
    gateway, fleet, ann, bob, pushes = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start(), Node(net).start(), {}
    fleet.command("set", "--retain-age", "20s")
    for _ in range(12):
        fleet.attach(ann.create()), bob.join(ann)
        if not kept(ann, [ann.send(payload(f"old{i}", 2000)) for i in range(40)][-1]):
            raise RuntimeError("a message was not kept")
        bob.ok("POST", "/sync?by=keepers"), bob.log()
        bob.ok("PUT", "/subscription", Endpoint(gateway, pushes.setdefault(ann.channel, []).append).subscription, timeout=40)
    bob.kill(), ann.proc.terminate(), ann.proc.wait(), sleep(28)
    for seat in range(0 if "control" in sys.argv else 1 if "one" in sys.argv else 2):
        fleet.replace(seat)
    if any(pushes.values()):
        raise RuntimeError("a push came before the news")
    ann.start()
    news = {}
    for ann.channel in pushes:
        news[ann.channel] = ann.send("news")
    sleep(30)
    named = {c: [ann.ok("POST", "/v1/push", p)["id"] for p in got] for c, got in pushes.items()}
    old, none = sum(bool(set(named[c]) - {news[c]}) for c in news), sum(news[c] not in named[c] for c in news)
    return not old and not none, f"{old} of 12 channels pushed expired messages that Bob had read, and {none} never pushed the new one; heights pushed: {[[int(i.split('-')[0]) for i in ids] for ids in named.values()]}"

launch(case)
