#!/usr/bin/env python3
"""SKEIN [control] [resume] [ahead] [short]. Dan's phone calls Subscribe (or Resume) while its line is down for 75 s (`short`: 20 s), and sleeps. Ann writes. Five seconds later his tablet,
another device with his key, starts and subscribes. The line returns and the phone's call succeeds. In the control the tablet has subscribed beforehand.
With `ahead` the tablet does as in the control, but the phone's clock is two minutes fast.
Right (docs/visits.md): the phone gets a push for Ann's message."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fcm import *
from clock import shift_clock

def case(net):
    fleet, service = fleet_with_fcm(net)
    ann, tablet, device = Node(net).start().create(), Node(net), Device(service, "/push/phone")
    fleet.attach(ann), kept(ann, ann.send("hello"))
    phone, target = Node(net).start().join(ann), device.subscription | {"mentions_only": False}
    phone.ok("POST", "/sync?by=keepers"), phone.kill(), shutil.copytree(phone.dir, tablet.dir)
    tablet.channel = phone.channel
    for node in tablet.new_device(), phone:
        node.start().ok("POST", "/sync?by=keepers", timeout=40), node.log()
    subscribe_tablet = lambda: tablet.ok("PUT", "/subscription", Device(service, "/push/tablet").subscription)
    early = {"control", "ahead"} & set(sys.argv)
    early and subscribe_tablet()
    if "resume" in sys.argv:
        phone.ok("PUT", "/subscription", target), phone.ok("POST", "/pause")
    "ahead" in sys.argv and shift_clock(phone.proc, 120)
    sleep(3), net.isolate("line", phone)
    phone.ok("POST", "/resume") if "resume" in sys.argv else phone.call("PUT", "/subscription?wait=1", target)
    phone.ok("POST", "/v1/node/sleep"), sleep(1)
    assert kept(ann, id := ann.send("news"))
    sleep(5), early or subscribe_tablet()
    sleep(15 if "short" in sys.argv else 70), net.heal("line")
    assert until(lambda: not phone.status().get("owed"), 60) and not phone.has(id), "the keepers did not get the call"
    if not (got := until(lambda: service.taken(device), 30)):
        ann.send("more news")
        assert until(lambda: service.taken(device), 15), "no push comes at all"
    return bool(got), "the message was pushed" if got else "the message that the phone lacks got no push in 30 s, though the next one did"

launch(case)
