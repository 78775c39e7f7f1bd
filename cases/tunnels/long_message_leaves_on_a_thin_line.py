#!/usr/bin/env python3
"""SKEIN [open] [control] [RATE]. Bob's app stays open on a Wi-Fi that blocks UDP, behind a line of 64 kbit/s with a queue of 1 s and no other loss. He sends two messages of 60 KB,
which that line carries in 16 s, and then "hi". With `open` the line lets UDP through, and Bob has the default settings. With `control` it does, and he has --no-tunnel.
Right (docs/promises.md: a saved message is resent until it is confirmed; docs/network.md: a node takes a tunnel if servers answer better there): Ann has "hi" within four times those 16 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from town import *

RATE = next((word for word in sys.argv if word.endswith("kbit")), "64kbit")

def case(net):
    town = Town(net, flags=("--tunnel", ":443"))
    home = inet.Home(net) if CONTROL or "open" in sys.argv else office(net)
    for side in "eth0", "lan":
        inet.run(net, home.ns, f"tc qdisc replace dev {side} root tbf rate {RATE} burst 3200 latency 1s")
    ann = inet.Host(net, "v4").start().create(introducers=[town.introducer])
    town.fleet.attach(ann)
    bob = inet.Host(net, home, *["--no-tunnel"] * CONTROL).start().join(ann)
    bob.ok("POST", "/sync?by=keepers", timeout=40), sleep(40)
    began, tunnels, ways = now(), set(), collections.Counter()
    ids = [bob.send(os.urandom(30000).hex()) for _ in range(2)] + [bob.send("hi")]
    def arrived():
        tunnels.update(inet.run(net, bob.ns, "ss -Htn state established dport = :443").split()[2::4])
        ways[bob.status()["way"]["state"]] += 1
        return ann.has(ids[-1])
    came = until(arrived, 170, 0.5) and now() - began < 4 * 1024 / int(RATE[:-4])
    return came, f"after {now() - began:.0f} s Ann has {len(ann.ids())} of 3 messages; Bob has made {len(tunnels)} connections to tunnels, and his way was {dict(ways)}"

launch(case, 280)
