#!/usr/bin/env python3
"""SKEIN [control] [down] [sync]. Bob's app is open, and shows Ann's message as it comes. Five seconds later he pockets the phone. The operator then restarts the keepers one at a time.
With `down` there is no restart: the first keeper has been dead for 8 s when Ann writes, and Bob's phone has linked. The control has neither fault. With `sync` the app also syncs before it sleeps.
Right (docs/visits.md): no push comes after he has gone to sleep."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
import fcm
from fcm import *

def case(net):
    made = fleet_with_services(net, 2)
    fcm.fleet_with_services, fleet = lambda *_: made, made[0]
    ann, pusher, (service, _) = two_sleepers(net)
    bob, device = Node(net).start().join(ann), Device(service, "/push/bob")
    bob.ok("POST", "/sync?by=keepers"), bob.ok("PUT", "/subscription", device.subscription | {"mentions_only": False})
    if "down" in sys.argv:
        assert until(lambda: any(n["linked"] for n in bob.status()["neighbours"]), 60), "the phone did not link"
        sleep(25), "control" in sys.argv or pusher.kill(), sleep(8)
    else:
        bob.ok("POST", "/v1/node/sleep"), sleep(2), bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync?by=keepers")
    began = now()
    assert kept(ann, id := ann.send("Noodles?")) and until(lambda: bob.has(id), 5), "Bob's app did not get the message"
    sleep(5), "sync" in sys.argv and bob.ok("POST", "/sync?by=keepers"), bob.ok("POST", "/v1/node/sleep")
    slept = now()
    sleep(3)
    for keeper in [] if {"down", "control"} & set(sys.argv) else fleet.keepers:
        keeper.proc.terminate(), keeper.proc.wait(), fleet.start(keeper), await_whole(fleet), sleep(4)
    sleep(45)
    again = [round(at - began) for at, *_ in service.taken(device) if at > slept]
    return not again, f"Bob slept at {slept - began:.0f} s with all read; it was pushed again at {again} s"

launch(case)
