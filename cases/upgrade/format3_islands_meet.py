#!/usr/bin/env python3
"""SKEIN OLDER [control] [PUBLIC], where OLDER is c127f9f. A channel with an introducer has 6 public members that have yet to upgrade.
Four members in one office run SKEIN. While that office's line is down, four in another office join with SKEIN. The line returns.
Right (the members of one version go on among themselves, and those that reach an introducer and each other do not stay apart): a message
gets from one office to the other within 150 s. With `control` the public members run SKEIN too."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from inet import *

def case(net):
    internet(net)
    introducer, new, net.binary = Host(net, "v4").introduce(), net.binary, net.binary if "control" in sys.argv else os.path.abspath(sys.argv[2])
    count = int(sys.argv[-1]) if sys.argv[-1].isdigit() else 6
    old = [Host(net, "v4").start() for _ in range(count)]
    invite = old[0].create(introducers=[introducer.at4]).invite()
    for n in old[1:]:
        n.join(invite)
    sleep(10)
    net.binary = new
    def office():
        home = Home(net)
        nodes = [Host(net, home, "--listen", f":{7000 + i}").start() for i in range(4)]
        for n in nodes:
            n.join(invite, members=["192.168.1.2:7000", "192.168.1.3:7001", "192.168.1.4:7002"])
        linked(nodes)
        return home, nodes
    home, first = office()
    sleep(5), drop(f"ip saddr {home.ip}", f"ip daddr {home.ip}")
    _, second = office()
    sleep(45), drop()
    began, id = now(), second[0].send("hello")
    got = until(lambda: first[0].has(id), int(os.environ.get("WAIT", 150)), 1)
    states = {x["state"] for n in first + second for x in n.status()["introducers"]}
    return got, (f"after {now() - began:.0f} s the other office {'has' if got else 'lacks'} the message, which is {second[0].state(id)}; "
                 f"introducer: {states}; synced: {[n.status()['synced'] for n in first + second]}")

launch(case, 100 + int(os.environ.get("WAIT", 150)))
