#!/usr/bin/env python3
"""An introducer, and 100 phones behind NAT. Bob and Cay join first, and sleep. Ann joins last and posts, and then all the others crash.
Bob and Cay wake at once, and sync.

Right: each Sync returns with the message. Ann is running, and the introducer can reach her.
Wrong: they succeed after 10 s without it, since they have never heard of her and rosters name the dead."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

NAT = "table ip nat { chain i { type filter hook input priority 0; iifname eth0 ct state new drop; }; }"

def case(net):
    intro, phones = Node(net), [Node(net) for _ in range(100)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    for p in phones:
        net.inside(p.ns, lambda: sh("nft", "-f", "-", text=NAT))
    bob, cay, *crowd, ann = phones
    invite = bob.start().create(introducers=[intro.ip + ":7400"]).invite()
    cay.start().join(invite), chatter(bob, 1, readers=[cay])
    first = bob.ids()[0]
    crowd[0].start().join(invite)
    if not until(lambda: crowd[0].has(first), 30):
        raise RuntimeError("the third did not join")
    bob.ok("POST", "/v1/node/sleep"), cay.ok("POST", "/v1/node/sleep")
    for p in crowd[1:] + [ann]:
        p.start().join(invite)
    if not until(lambda: all(p.has(first) for p in crowd + [ann]), 60, 1):
        raise RuntimeError("the phones did not all join")
    news, got = ann.send("news"), {}
    if not until(lambda: all(p.has(news) for p in crowd), 30, 1):
        raise RuntimeError("the message did not spread")
    for p in crowd:
        p.kill()
    def wake(p):
        p.ok("POST", "/v1/node/wake")
        began, status = now(), p.call("POST", "/sync?wait=60", timeout=70)[0]
        got[p] = status, p.has(news), round(now() - began, 1)
    for t in [net.spawn(wake, p) for p in (bob, cay)]:
        t.join()
    return all(g[:2] == (204, True) for g in got.values()), f"each Sync's status, whether it had the message, and its seconds: {list(got.values())}"

launch(case)
