#!/usr/bin/env python3
"""No fault. Eight members, all awake and in reach, are in five quiet channels. Six are phones behind an ordinary NAT.
A phone that has been idle sends a message. The members that it has no link to are stopped for 3 s then, so that they cannot get it
in passing: that stands for any delay on the way to them.

Right: it is confirmed only once three others have it, or after 10 s of dialling them in vain (S4).
control: they are in two channels only."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host = Node(net)
    net.inside(host.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", host.ip + ":7000"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    nodes = [Node(net, "--introducer", host.ip + ":7000") for _ in range(8)]
    phones, channels = nodes[2:], []
    for n in phones:  # it hears only those that it has sent to
        net.inside(n.ns, lambda: sh("nft", "-f", "-", text="table ip n { chain i { type filter hook input priority 0; iifname eth0 ip protocol udp ct state new drop; }; }"))
    [n.start() for n in nodes]
    for _ in range(2 if "control" in sys.argv else 5):
        channels.append(nodes[0].create().channel)
        [n.join(nodes[0]) for n in nodes[1:]]
    sleep(60)
    def links(n, channel):
        n.channel = channel
        return [k["key"] for k in n.status()["neighbours"]]
    counts = collections.Counter(len(links(n, c)) for n in phones for c in channels)
    author, channel = min(itertools.product(phones, channels), key=lambda p: len(links(*p)))
    for n in nodes:
        n.channel = channel
    near = [n for n in nodes if n.key in links(author, channel)]
    far = [n for n in nodes if n is not author and n not in near]
    [n.proc.send_signal(signal.SIGSTOP) for n in far]
    began, id = now(), author.send("the door code is 4711")
    state = author.state(id, 3)
    took, holders = now() - began, sum(n.has(id) for n in near)
    [n.proc.send_signal(signal.SIGCONT) for n in far]
    return state != "confirmed" or holders >= 3, (f"{state} after {took:.2f} s, held by {holders} of 7 others; "
                                                  f"the phones' channels by number of links: {dict(sorted(counts.items()))}")

launch(case)
