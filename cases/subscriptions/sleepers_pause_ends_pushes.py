#!/usr/bin/env python3
"""Three subscribed phones sleep. One pauses the channel, one leaves and one discards it. Each radio takes 0.6 s to come up, and loses what is sent until then. Then Ann writes. It needs ntfy.
Right (docs/visits.md: these calls wait up to 2 s for the keepers, even if the node sleeps): no phone is pushed whose call has returned sooner. With `control` nothing is lost."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, subscribe

CALLS = {"Pause": ("POST", "/pause"), "Leave": ("DELETE", ""), "Discard": ("DELETE", "?discard=true")}

def case(net):
    gateway, fleet, (ann, *phones) = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), net.members(4)
    fleet.attach(ann), kept(ann, ann.send("welcome")), [p.ok("POST", "/sync?by=keepers") for p in phones]
    pushes, took = [subscribe(gateway, p) for p in phones], []
    [p.ok("POST", "/v1/node/sleep") for p in phones], sleep(3)
    for phone, call in zip(phones, CALLS.values()):
        if "control" not in sys.argv:
            net.isolate(phone.ip, phone), threading.Timer(0.6, net.heal, [phone.ip]).start()
        began = now()
        phone.ok(*call), took.append(now() - began)
    sleep(8)
    if not kept(ann, ann.send("news")):
        raise RuntimeError("the message was not kept")
    sleep(5)
    return (not any(got and t < 1.9 for got, t in zip(pushes, took)),
            "; ".join(f"{name} returned after {t:.1f} s, and {len(got)} push(es) came" for name, t, got in zip(CALLS, took, pushes)))

launch(case)
