#!/usr/bin/env python3
"""Ann and Bob are on a campus whose machines have public addresses, and whose firewall lets no UDP in or out. They share a channel with no introducer, as
docs/cli.md offers for one network. Both also join Cat's channel on the internet, for which they open tunnels. Nothing fails, and the campus's channel is quiet for 50 s.
Right (B4, E1, N1; docs/network.md: whoever answers over UDP is reached there all along): that channel goes on. With `control` they do not join Cat's. Needs openssl."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *
from tunnel_server import serve, way

CONTROL = "control" in sys.argv

def case(net):
    os.environ["NO_PROXY"] = "*"
    internet(net)
    server = serve(net, Host(net, "v4"))
    ann, bob, cat = (Host(net, where).start() for where in ("v4", "v4", Home(net)))
    campus = f"{{ {ann.ip4}, {bob.ip4} }}"
    drop(f"ip saddr {campus} ip daddr != {campus} meta l4proto udp", f"ip daddr {campus} ip saddr != {campus} meta l4proto udp")
    first, ours = ann.create().send("lunch?"), bob.join(ann).channel
    assert until(lambda: bob.has(first), 20), "the campus's channel did not work at first"
    if not CONTROL:
        news = cat.create(introducers=[server.ip4 + ":7400"]).send("news")
        ann.join(cat), bob.join(cat)
        assert until(lambda: ann.has(news) and bob.has(news), 30), f"no tunnel opened: {way(bob)}"
        ann.channel = bob.channel = ours
    sleep(50)
    began, hers, his = now(), ann.send("noodles"), bob.send("soup")
    ok = until(lambda: bob.has(hers) and ann.has(his), 100, 0.5)
    return ok, f"after {now() - began:.0f} s Bob has Ann's: {bob.has(hers)}; Ann has Bob's: {ann.has(his)}; Bob: {way(bob)}, synced={bob.status()['synced']}"

launch(case, 178)
