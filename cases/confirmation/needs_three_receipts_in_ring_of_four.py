#!/usr/bin/env python3
"""Four phones behind symmetric NATs meet through an introducer, and their relayed links form a ring. All are online.

Right: a message is confirmed by three other members, or after 10 s, since both of its author's neighbours know the fourth.
`control` leaves the NATs out."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

NAT = """table ip n { chain i { type filter hook input priority 0; iifname eth0 ip protocol udp ct state new drop; };
chain p { type nat hook postrouting priority 100; oifname eth0 ip protocol udp masquerade to :20000-60000 fully-random; }; }"""

def case(net):
    host, control = Node(net), "control" in sys.argv
    net.inside(host.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", host.ip + ":7000"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    nodes = [Node(net, "--introducer", host.ip + ":7000") for _ in range(4)]
    for n in nodes:
        control or net.inside(n.ns, lambda: sh("nft", "-f", "-", text=NAT))
        n.start()
    links = lambda n: {k["key"] for k in n.status()["neighbours"]}
    for _ in range(40):  # the links are drawn, and form a ring in about one channel of seven
        nodes[0].create()
        for a, b in zip(nodes, nodes[1:]):
            b.join(a)
        until(lambda: all(len(links(n)) >= 2 for n in nodes), 8), sleep(1)
        print("links:", shape := [len(links(n)) for n in nodes])
        if control or shape == [2] * 4:
            break
    else:
        raise RuntimeError("the links formed no ring")
    author = nodes[0]
    far = next((n for n in nodes[1:] if n.key not in links(author)), nodes[3])
    far.proc.send_signal(signal.SIGSTOP)  # so that it cannot have the message
    began = now()
    state = author.state(author.send("hello"), 20)
    took = now() - began
    return state == "confirmed" and took > 5, f"{state} after {took:.2f} s, with one of three others frozen since just before the send"

launch(case, 450)
