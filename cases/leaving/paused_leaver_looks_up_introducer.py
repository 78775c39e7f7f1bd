#!/usr/bin/env python3
"""Two phones behind NAT use an introducer with a DNS name. One pauses its channel, writes a last message, is started again on another network, and leaves.
Right (api.md: Leave goes on sending): the other gets the message within 90 s. With `control` the introducer is given by its address."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    introducer = Host(net, "v4").introduce()
    names(net, {"meet.test": [introducer.ip4]})
    ann, phone = (Host(net, Home(net, symmetric=True)).start() for _ in range(2))
    phone.join(ann.create(introducers=[introducer.at4 if "control" in sys.argv else "meet.test:7400"]))
    linked([ann, phone])
    phone.ok("POST", "/pause")
    id = phone.send("goodbye")
    phone.kill(), phone.move(Home(net)), phone.start(), sleep(1)
    phone.ok("DELETE", "")
    began = now()
    ok = until(lambda: ann.has(id), 90, 0.5)
    s = phone.ok("GET", "/v1/node")
    return ok, f"after {now() - began:.0f} s the other has {ann.brief()}; leaving={s['leaving']} introducers={s['introducers']}"

launch(case)
