#!/usr/bin/env python3
"""A phone subscribes in an owned channel, and sleeps. One keeper after another loses its folder, each once the fleet is whole again. Then a member writes.
Right (docs/visits.md): the phone gets a push. With `control` the channel is open."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, subscribe

def case(net):
    gateway, fleet = Gateway(net), Fleet(net, "--push-gateway", Gateway.url)
    fleet.attach(ann := Node(net).start().create(**{} if "control" in sys.argv else {"owner_key": "11" * 32}))
    bob = Node(net).start().join(ann)
    bob.ok("POST", "/sync?by=keepers")
    pushes = subscribe(gateway, bob)
    bob.ok("POST", "/v1/node/sleep"), sleep(2), kept(ann, ann.send("first")), sleep(12)
    before = len(pushes)
    for keeper in fleet.keepers:
        keeper.kill(), shutil.rmtree(keeper.dir), fleet.start(keeper), sleep(8)
        if not all(k["status"]["ready"] == k["status"]["seats"] for k in json.loads(fleet.command("status", "--json"))["keepers"]):
            raise RuntimeError("the fleet did not get whole")
    kept(ann, id := ann.send("second")), sleep(15)
    after = sum(p["id"] == id for p in pushes)
    return after > 0, f"a message brought {before} pushes before the losses, and {after} afterwards"

launch(case)
