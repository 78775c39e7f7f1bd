#!/usr/bin/env python3
"""A phone subscribes in 20 owned channels, and sleeps. A keeper starts with an empty folder, at 15% loss, and a sibling restarts. Meanwhile a member writes the first message of each channel. Each keeper is the one in turn.
Right (docs/visits.md): every message is pushed. With `control` the member writes once the keeper has refilled."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, subscribe

def case(net):
    gateway, fleet, ann, bob, pushes = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start(), Node(net).start(), {}
    for keeper, sibling in zip(fleet.keepers, fleet.keepers[1:] + fleet.keepers):
        net.loss(0), pushes.clear(), bob.ok("POST", "/v1/node/wake"), ann.ok("POST", "/v1/node/wake")
        for _ in range(20):
            fleet.attach(ann.create(owner_key=os.urandom(32).hex())), bob.join(ann).ok("POST", "/sync?by=keepers")
            pushes[ann.channel] = subscribe(gateway, bob)
        bob.ok("POST", "/v1/node/sleep"), ann.ok("POST", "/v1/node/sleep"), sleep(2), net.loss(15)
        keeper.kill(), shutil.rmtree(keeper.dir), sleep(3), fleet.start(keeper), sleep(8 * ("control" in sys.argv))
        net.spawn(lambda: (sleep(0.9), sibling.kill(), sleep(3), fleet.start(sibling)))
        ids = {sleep(0.08) or ann.ok("POST", "/wake") or ann.send("news") for ann.channel in pushes}
        unpushed = lambda: ids - {p["id"] for got in pushes.values() for p in got}
        if not until(lambda: not unpushed(), 30):
            return False, f"{len(unpushed())} of 20 messages were not pushed in 30 s, after keeper {keeper.n} was wiped"
        sleep(4)
    return True, "every message was pushed"

launch(case)
