#!/usr/bin/env python3
"""Ann's phone has a round trip of 2.5 s, as on a congested or 2G line. No packet is lost, and the keepers are sound and near each other. She stays awake and sends one short message.
Right (docs/visits.md; the brief's delay): WaitKept succeeds within a minute, and so does attaching the fleet to a second channel. With `control` the round trip is 1.5 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from line import switch

def case(net):
    fleet, ann = Fleet(net), Node(net)
    line = switch(net, fleet.keepers + [ann])
    net.rule("switch", f"ip protocol udp ip saddr {ann.ip}", f"ip protocol udp ip daddr {ann.ip}")
    ann.start().create(), fleet.attach(ann)
    if not kept(ann, ann.send("from home")):
        raise RuntimeError("the first message was not kept")
    ann.ok("POST", "/v1/node/sleep"), line(1.5 if "control" in sys.argv else 2.5, 0), sleep(2), ann.ok("POST", "/v1/node/wake")
    began, id = now(), ann.send("from the train")
    ok = until(lambda: kept(ann, id), 55)
    took, state = now() - began, ann.state(id)
    attached = ann.create().call("PUT", "/fleet", {"fleet": fleet.command("pass", "--account", "app")}, timeout=60)
    return ok and attached[0] in (200, 204), f"kept: {ok} after {took:.0f} s; the message is {state}; attaching gives {attached}"

launch(case)
