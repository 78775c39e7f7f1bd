#!/usr/bin/env python3
"""Bob reaches two members through the introducer's relay. His firewall then begins to drop outgoing UDP, while replies still come in, and his node opens a tunnel.
Right (N6; at bd7c819 it takes about 12 s): messages flow both ways within 30 s of the tunnel's opening. With `control` the firewall drops UDP both ways. Needs openssl."""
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
    ann, bob, cat = (Host(net, Home(net, symmetric=True)).start() for _ in range(3))
    news = cat.create(introducers=[server.ip4 + ":7400"]).send("news")
    ann.join(cat), bob.join(cat)
    assert until(lambda: ann.has(news) and bob.has(news), 30), "the channel did not work at first"
    sleep(3)
    drop(*(f"ip {end} {bob.ip4} meta l4proto udp" for end in ["saddr"] + ["daddr"] * CONTROL))
    hers, his = cat.send("lunch?"), bob.send("soup")
    assert until(lambda: way(bob)["state"] == "tunnel", 30), "no tunnel opened"
    began = now()
    came = until(lambda: bob.has(hers) and cat.has(his), 110, 0.5)
    return now() - began < 30, f"{now() - began:.0f} s after the tunnel opened, the messages have {'' if came else 'not '}come; Bob: {way(bob)}"

launch(case, 175)
