#!/usr/bin/env python3
"""A quiet channel has no introducer, one public always-on member, and 90 phones, half behind symmetric NAT. All get a message. The always-on member
restarts, and writes 25 s later. Right (network.md: a channel survives restarts with no introducer; if no neighbour can take a member, it is admitted all the same):
all have that within 120 s. With `control` there are 50 phones."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    host = Host(net, "v4").start().create()
    invite = host.invite()
    phones = [Host(net, Home(net, symmetric=i % 2)).start().join(invite) for i in range(50 if "control" in sys.argv else 90)]
    lacking = lambda count: [n for n in phones if n.status()["messages"] < count]
    host.send("one")
    if not until(lambda: not lacking(1), 40, 1):
        raise RuntimeError(f"{len(lacking(1))} phones did not get in")
    links = len(host.status()["neighbours"])
    sleep(40), host.kill(), sleep(20), host.start(), sleep(25), host.send("two")
    began, ok = now(), until(lambda: not lacking(2), 120, 2)
    out = lacking(2)
    return ok, (f"after {now() - began:.0f} s {len(out)} phones lack it, {sum(not n.status()['neighbours'] for n in out)} with no neighbour; "
                f"the host had {links} links and has {len(host.status()['neighbours'])}")

launch(case, 400)
