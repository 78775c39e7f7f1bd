#!/usr/bin/env python3
"""A post is pushed to a phone that only shows notifications. A moderator then redacts it, and stays online.
Right (docs/abuse.md): the keepers erase the text, so no later push has it. With `control` the phone visits after the first push."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, subscribe

def case(net):
    gateway, fleet, mod = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start().create(owner_key="11" * 32)
    fleet.attach(mod)
    bob = Node(net).start().join(mod)
    bob.ok("POST", "/sync?by=keepers")
    pushes = subscribe(gateway, bob)
    bob.ok("POST", "/v1/node/sleep"), sleep(2), kept(mod, mod.send("an illegal text"))
    if not until(lambda: pushes, 10):
        raise RuntimeError("nothing was pushed")
    if "control" in sys.argv:
        bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync"), bob.ok("POST", "/v1/node/sleep")
    mod.ok("POST", "/redactions", {"posts": [pushes[0]["message"]["post"]]}), sleep(5), pushes.clear(), sleep(25)
    texts = [base64.b64decode(p["message"]["payload"]) for p in pushes if p.get("message", {}).get("payload")]
    return not texts, f"from 5 s after the redaction on, pushes had the texts {texts}"

launch(case)
