#!/usr/bin/env python3
"""An always-on member with IPv4 and IPv6 listens on port 7000 and advertises IPv4 port 7777, which is mapped to it. A phone with only IPv6, and no introducer,
sleeps, changes network, wakes and sends. Right (network.md: lost neighbours are dialled; a public neighbour follows a move): the member gets the
message within 60 s. With `control` the advertised port is 7000 too."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    server, port = Host(net, "dual"), 7000 if "control" in sys.argv else 7777
    run(net, server.ns, f"nft 'table ip ports {{ chain c {{ type nat hook prerouting priority -100; udp dport {port} dnat to {server.ip4}:7000; }}; }}'")
    server.flags = ("--listen", ":7000", "--advertise", f"{server.ip4}:{port}")
    phone = Host(net, "v6").start().join(server.start().create())
    linked([server, phone]), chatter(server, 1, readers=[phone])
    phone.ok("POST", "/v1/node/sleep")
    phone.move("v6"), sleep(3)
    phone.ok("POST", "/v1/node/wake")
    began, id = now(), phone.send("hello")
    ok = until(lambda: server.has(id), 60, 0.5)
    return ok, f"after {now() - began:.0f} s the member {'has' if ok else 'lacks'} the message; phone: {phone.brief()}"

launch(case)
