#!/usr/bin/env python3
"""Eight channels have two introducers. Three members are behind home routers, and a phone behind a symmetric NAT is relayed. One introducer dies.
Right (network.md: a channel falls back on its other introducers): within 150 s the phone and the others have each other's next message in each channel.
With `control` the phone is restarted after the death, and so has no dormant link."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    introducers = [Host(net, "v4").introduce() for _ in range(2)]
    others = [Host(net, Home(net)).start() for _ in range(3)]
    phone, channels = Host(net, Home(net, symmetric=True)).start(), []
    for _ in range(8):
        channels.append("/v1/channels/" + others[0].create(introducers=[i.at4 for i in introducers]).channel)
        for n in others[1:] + [phone]:
            n.join(others[0])
        phone.send("hello")
    behind = lambda count: [c for c in channels if any(n.ok("GET", c)["messages"] < count for n in others + [phone])]
    if not until(lambda: not behind(1), 30):
        raise RuntimeError("the members did not link")
    sleep(30)
    links = lambda cs: [n["addr"] for c in cs for n in phone.ok("GET", c)["neighbours"]]
    dead = max(introducers, key=lambda i: links(channels).count(i.at4))
    dead.kill()
    if "control" in sys.argv:
        phone.kill(), phone.start()
    for c in channels:
        phone.ok("POST", c + "/messages", b"from the phone"), others[0].ok("POST", c + "/messages", b"to the phone")
    began, ok = now(), until(lambda: not behind(3), 150, 0.5)
    stuck = behind(3)
    return ok, f"after {now() - began:.0f} s {len(stuck)} of 8 channels lack a message; the phone's links in those: {links(stuck)}; {dead.at4} is dead"

launch(case)
