#!/usr/bin/env python3
"""A lone server with an introducer is cut off for 90 s. Meanwhile Ann and Cay join through the introducer, and have a message confirmed. Bob sleeps. He wakes and syncs as the
server returns, 3 s before their packets reach it. His own path to them takes half a second to open.
Right (Y6, docs/limits.md): a sync that neighbours vouch for has the message, since its holders are awake and the introducer names them. With `control` the server stays away."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

NAT = "table ip nat { chain i { type filter hook input priority 0; iifname eth0 ct state new drop; }; }"

def case(net):
    intro, server, (bob, ann, cay) = Node(net), Node(net), (Node(net) for _ in range(3))
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    server.flags = ("--advertise", server.ip + ":7000")
    server.start().create(introducers=[intro.ip + ":7400"])
    for p in bob, ann, cay:
        net.inside(p.ns, lambda: sh("nft", "-f", "-", text=NAT))
    bob.start().join(server), chatter(server, 3, readers=[server, bob]), bob.ok("POST", "/sync"), bob.ok("POST", "/v1/node/sleep")
    invite = server.invite()
    sleep(5), net.isolate("cut", server)
    for p in ann, cay:
        p.start().join(invite)
    linked([ann, cay])
    healed = now() + 90
    if ann.state(id := ann.send("news"), wait=40) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    sleep(healed - now())
    if "control" not in sys.argv:
        net.cut("late", [server], [ann, cay]), net.heal("cut"), net.spawn(lambda: (sleep(3), net.heal("late")))
    net.cut("far", [bob], [ann, cay]), net.spawn(lambda: (sleep(0.5), net.heal("far")))
    bob.ok("POST", "/v1/node/wake")
    began, status = now(), bob.call("POST", "/sync?wait=30", timeout=40)[0]
    by = bob.local.headers.get("Skein-Synced-By")
    bob.ok("POST", "/v1/node/sleep")
    return status != 204 or by == 'nobody' or bob.has(id), f"the sync got {status} by {by} after {now() - began:.1f} s; Bob has the message: {bob.has(id)}"

launch(case)
