#!/usr/bin/env python3
"""A channel's fleet has been shut down. Bob, who never subscribed to pushes, leaves the channel, and his copy is deleted. Later he restarts, and makes a channel with no servers.
Right (N8; Leave has finished and nothing is listed as owed): his node falls quiet, and its way is udp. With `control` the keepers stop only after he has left."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    os.environ["NO_PROXY"] = "*"
    fleet, (ann, bob) = Fleet(net), net.members(2)
    fleet.attach(ann), kept(ann, ann.send("welcome")), bob.ok("POST", "/sync?by=keepers")
    "control" in sys.argv or [k.kill() for k in fleet.keepers]
    sleep(3), bob.ok("DELETE", "")
    if not until(lambda: not bob.ok("GET", "/v1/node")["leaving"], 30):
        raise RuntimeError("Bob did not finish leaving")
    sleep(3), [k.kill() for k in fleet.keepers], bob.kill(), bob.start().create(), sleep(90)
    sent = lambda: json.loads(sh("ip", "-j", "-s", "link", "show", f"v{bob.n}"))[0]["stats64"]["rx"]["bytes"]
    before = sent()
    sleep(45)
    daily, way = (sent() - before) / 45 * 86400 / 1e6, bob.status()["way"]["state"]
    return daily < 5 and way == "udp", f"two minutes after the restart the idle node sends {daily:.0f} MB a day, and its new channel's way is {way}"

launch(case)
