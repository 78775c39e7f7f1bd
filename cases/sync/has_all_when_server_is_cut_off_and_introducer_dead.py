#!/usr/bin/env python3
"""The channel has two introducers, and one of them has died earlier. A lone server is cut off, while Ann and Cay go on and have a message confirmed. Bob sleeps. He wakes and syncs as the server returns, 3 s before their packets reach it again.
Right: a sync that succeeds has the message, since its holders are awake, and Bob can reach them throughout. With `control` neither introducer has died."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

NAT = "table ip nat { chain i { type filter hook input priority 0; iifname eth0 ct state new drop; }; }"

def case(net):
    intro, server, (bob, ann, cay) = Node(net), Node(net), (Node(net) for _ in range(3))
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    server.flags = ("--advertise", server.ip + ":7000")
    other = Node(net)
    second = net.inside(other.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", other.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    server.start().create(introducers=[intro.ip + ":7400", other.ip + ":7400"]), sleep(3)
    if "control" not in sys.argv:
        second.kill(), server.ok("POST", "/v1/node/network-changed")
        assert until(lambda: "unreachable" in str(server.status()["introducers"]), 55), server.status()["introducers"]
    for p in bob, ann, cay:
        net.inside(p.ns, lambda: sh("nft", "-f", "-", text=NAT))
    bob.start().join(server), chatter(server, 3, readers=[server, bob]), bob.ok("POST", "/sync"), bob.ok("POST", "/v1/node/sleep")
    for p in ann, cay:
        p.start().join(server).ok("POST", "/sync")
    linked([server, ann, cay]), sleep(5), net.isolate("cut", server)
    healed = now() + 90
    if ann.state(id := ann.send("news"), wait=40) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    sleep(healed - now())
    net.cut("late", [server], [ann, cay]), net.heal("cut"), net.spawn(lambda: (sleep(3), net.heal("late")))
    bob.ok("POST", "/v1/node/wake")
    began, status = now(), bob.call("POST", "/sync?wait=30", timeout=40)[0]
    bob.ok("POST", "/v1/node/sleep")
    return status != 204 or bob.has(id), f"the sync got {status} after {now() - began:.1f} s; Bob has the message: {bob.has(id)}"

launch(case)
