#!/usr/bin/env python3
"""A channel names an introducer, and a tunnel on another host (`wss://HOST`, docs/tunnels.md). Bob's office drops UDP, so he is in that tunnel, and linked
to Ann, who has a public address. The introducer stops. The tunnel's server and Ann stay up.
Right (Z2; docs/operating.md: "running channels go on meanwhile"): Bob gets what Ann writes 40 s later. With `control` the introducer stays. Needs openssl."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *
from tunnel_server import serve, way

CONTROL = "control" in sys.argv

def case(net):
    internet(net)
    server, meet = serve(net, Host(net, "v4")), Host(net, "v4").introduce()
    ann, bob = Host(net, "v4").start(), Host(net, Home(net)).start()
    drop(f"ip saddr {bob.ip4} meta l4proto udp")
    first = ann.create(introducers=[meet.at4, "wss://" + server.ip4]).send("hello")
    bob.join(ann)
    assert until(lambda: bob.has(first) and not any(n["relayed"] for n in bob.status()["neighbours"]), 30), f"no direct link through the tunnel: {way(bob)}"
    if not CONTROL:
        meet.kill()
    sleep(40)
    began, id = now(), ann.send("news")
    return until(lambda: bob.has(id), 80, 0.5), f"after {now() - began:.0f} s Bob has it: {bob.has(id)}; {way(bob)}"

launch(case, 175)
