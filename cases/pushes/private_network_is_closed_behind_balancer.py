#!/usr/bin/env python3
"""An introducer serves tunnels behind a TCP balancer, which passes TLS through and dials it from a private address. Bob, on the internet and without UDP, joins
by an invite that names a member at a private address, as any invite made at home does. In the server's own network a service has that address.
Right (N10; docs/network.md: "A member from the internet reaches no private or loopback address"): it gets nothing. With `control` Bob dials the server directly.
With `quota` the question is whether members at three addresses share one `--tunnel-per-address` (N9). Needs openssl."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *
from tunnel_server import serve, way

CONTROL = "control" in sys.argv

def balance(net, host, to):
    listener = net.inside(host.ns, lambda: socket.create_server(("", 443)))
    def pump(a, b):
        try:
            while data := a.recv(65536):
                b.sendall(data)
            b.shutdown(socket.SHUT_WR)
        except OSError:
            pass
    while True:
        a, b = listener.accept()[0], net.inside(host.ns, lambda: socket.create_connection((to, 443)))
        net.spawn(pump, a, b), net.spawn(pump, b, a)

def case(net):
    internet(net)
    server, balancer, service = Host(net, "v4"), Host(net, "v4"), namespace(net)
    for name, ns, own, other in (("b", balancer.ns, "10.9.0.1", "10.9.0.2"), ("s", service, "192.168.1.1", "192.168.1.2")):
        run(net, server.ns, f"ip link add {name}0 type veth peer name in0 netns /proc/{os.getpid()}/fd/{ns}; ip addr add {own}/24 dev {name}0; ip link set {name}0 up")
        run(net, ns, f"ip addr add {other}/24 dev in0; ip link set in0 up")
    serve(net, server, "--tunnel-per-address", "2", names=f"IP:{server.ip4},IP:{balancer.ip4}"), net.spawn(balance, net, balancer, "10.9.0.1")
    mock, got = net.inside(service, lambda: socket.socket(type=socket.SOCK_DGRAM)), []
    mock.bind(("192.168.1.2", 7000)), net.spawn(lambda: [got.append(mock.recv(2000)) for _ in itertools.count()])
    ann, members = Host(net, Home(net), "--listen", ":7000").start(), [Host(net, "v4").start() for _ in range(3 if "quota" in sys.argv else 1)]
    drop(*(f"ip saddr {m.ip4} meta l4proto udp" for m in members), *([] if CONTROL else [f"ip daddr {server.ip4} tcp dport 443"]))
    id = ann.create(introducers=[server.ip4 + ":7400"] + ([] if CONTROL else ["wss://" + balancer.ip4])).send("hello")
    for m in members:
        m.join(ann), until(lambda: m.has(id), 30)
    if "quota" in sys.argv:
        return all(m.has(id) for m in members), f"{[way(m) for m in members]}"
    assert members[0].has(id) and way(members[0])["state"] == "tunnel", way(members[0])
    sleep(10)
    return not got, f"the private service got {len(got)} datagrams, {sum(map(len, got))} bytes, through {way(members[0])['tunnel']}"

launch(case, 175)
