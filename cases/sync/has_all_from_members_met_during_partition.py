#!/usr/bin/env python3
"""An office's server loses its uplink, and with it its introducer. Ann and Bob, who are in the office, sync with it. They go home, and have a message confirmed there.
Cy has slept. She wakes and syncs as the uplink returns, while Ann and Bob have no signal for 6 s.
Right (Y6; docs/protocol.md: it is a witness again 40 s after an introducer is back): a sync that neighbours vouch for has the message, since its holders are awake and on the server's roll. With `control` they do not meet the server in its cut."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

NAT = "table ip nat { chain i { type filter hook input priority 0; iifname eth0 ct state new drop; }; }"

def case(net):
    intro, server, (ann, bob, cy) = Node(net), Node(net), (Node(net) for _ in range(3))
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    server.flags = ("--advertise", server.ip + ":7000")
    server.start().create(introducers=[intro.ip + ":7400"])
    for p in ann, bob, cy:
        net.inside(p.ns, lambda: sh("nft", "-f", "-", text=NAT)), p.start().join(server).ok("POST", "/sync")
    chatter(server, 3, readers=[server, ann, bob, cy])
    for p in ann, bob, cy:
        p.ok("POST", "/v1/node/sleep")
    sleep(2), net.cut("uplink", [server], [intro, cy]), sleep(75)
    "control" in sys.argv and net.cut("home", [server], [ann, bob])
    for p in ann, bob:
        p.ok("POST", "/v1/node/wake"), p.call("POST", "/sync?wait=2"), p.ok("POST", "/v1/node/sleep")
    net.cut("home", [server], [ann, bob])
    for p in ann, bob:
        p.ok("POST", "/v1/node/wake")
    assert ann.state(id := ann.send("news"), wait=40) == "confirmed"
    "short" in sys.argv or sleep(45)
    net.cut("home", [server, cy, intro], [ann, bob]), net.heal("uplink"), net.spawn(lambda: (sleep(6), net.heal("home")))
    cy.ok("POST", "/v1/node/wake")
    began, status = now(), cy.call("POST", "/sync?wait=30", timeout=40)[0]
    by, took, has = cy.local.headers.get("Skein-Synced-By"), now() - began, cy.has(id)
    return status != 204 or by == "nobody" or has, f"the sync got {status} by {by} after {took:.1f} s; Cy has the message: {has}"

launch(case, 175)
