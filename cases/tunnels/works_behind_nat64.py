#!/usr/bin/env python3
"""Bob's phone has only IPv6, and reaches the keepers' IPv4 addresses by NAT64 (a stand-in at the well-known prefix, for UDP and TCP). That works. Then he is on such a
network that lets only TCP out. All keepers serve tunnels.
Right (N4 with N6; docs/embedding.md: it "works on networks with only IPv6"): he opens a tunnel, and gets the next message. With `control` UDP stays open."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *
from fleet import *

CONTROL = "control" in sys.argv

def translate(net, host):
    at = "64:ff9b::" + host.ip4
    sh("ip", "addr", "add", at, "dev", "lo", "nodad")
    inner, listener = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM), socket.create_server((at, 443), family=socket.AF_INET6)
    inner.bind((at, 7500))
    def pump(source, send):
        try:
            while data := source.recv(65536):
                send(data)
        except OSError:
            pass
    def udp(outers={}):
        while True:
            data, source = inner.recvfrom(2048)
            if source not in outers:
                outers[source] = socket.socket(type=socket.SOCK_DGRAM)
                net.spawn(pump, outers[source], lambda d, to=source: inner.sendto(d, to))
            outers[source].sendto(data, (host.ip4, 7500))
    def tcp():
        while True:
            a, b = listener.accept()[0], socket.create_connection((host.ip4, 443))
            net.spawn(pump, a, b.sendall), net.spawn(pump, b, a.sendall)
    net.spawn(udp), net.spawn(tcp)

class Keepers(Fleet):
    """Three on the internet, which serve tunnels."""
    def __init__(self, net, *flags):
        self.net, self.flags, self.dir, self.keepers = net, ("--tunnel", ":443", *flags), net.folder + "/fleet", [Host(net, "v4") for _ in range(3)]
        for k in self.keepers:
            k.ip = k.ip4
        self.command("new", *map(self.enrol, self.keepers))
        for k in self.keepers:
            self.start(k)

def case(net):
    internet(net), sh("ip", "link", "set", "lo", "up"), names(net, {"ipv4only.arpa": ["64:ff9b::c000:aa"]})
    fleet, ann, bob = Keepers(net), Host(net, "v4").start(), Host(net, "v6").start()
    for k in fleet.keepers:
        translate(net, k)
    fleet.attach(ann.create()), kept(ann, first := ann.send("hello")), bob.join(ann)
    assert until(lambda: bob.has(first), 30), "NAT64 did not work over UDP"
    bob.ok("POST", "/v1/node/sleep")
    if not CONTROL:
        sh("nft", "table ip6 f { chain c { type filter hook prerouting priority 0; meta l4proto udp drop; }; }")
    net.inside(bob.ns, lambda: socket.create_connection(("64:ff9b::" + fleet.keepers[0].ip4, 443), 5)).close()
    kept(ann, id := ann.send("news")), bob.ok("POST", "/v1/node/wake")
    return until(lambda: bob.has(id), 60, 0.5), f"Bob has the news: {bob.has(id)}; {bob.status()['way']}"

launch(case, 175)
