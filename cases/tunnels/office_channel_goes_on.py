#!/usr/bin/env python3
"""Ann and Bob share an office that lets no UDP out, and a channel with no introducer, as docs/cli.md offers for one network. Bob then also joins Cat's
channel on the internet, for which his node opens a tunnel. Nothing fails, and Ann and Bob can still reach each other over UDP.
Right (B4, E1, N1): the office's channel goes on, both ways. With `control` Bob does not join the second channel. Needs openssl."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *
from tunnel_server import serve, way

CONTROL = "control" in sys.argv

def case(net):
    internet(net)
    server, office = serve(net, Host(net, "v4")), Home(net)
    ann, bob, cat = (Host(net, where).start() for where in (office, office, Home(net)))
    drop(f"ip saddr {office.ip} meta l4proto udp")
    first = ann.create().send("lunch?")
    bob.join(ann)
    assert until(lambda: bob.has(first), 20), "the office's channel did not work at first"
    if not CONTROL:
        news = cat.create(introducers=[server.ip4 + ":7400"]).send("news")
        bob.join(cat)
        assert until(lambda: bob.has(news), 40), f"no tunnel opened: {way(bob)}"
        bob.channel = ann.channel
    began, hers, his = now(), ann.send("noodles"), bob.send("soup")
    ok = until(lambda: bob.has(hers) and ann.has(his), 100, 0.5)
    return ok, f"after {now() - began:.0f} s Bob has Ann's: {bob.has(hers)}; Ann has Bob's: {ann.has(his)}; Bob: {way(bob)}, synced={bob.status()['synced']}"

launch(case, 175)
