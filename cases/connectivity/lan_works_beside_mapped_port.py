#!/usr/bin/env python3
"""An always-on member at home listens on port 7000 and advertises its router's port 7777. A phone on the same Wi-Fi, with no introducer,
sleeps, gets another address, wakes and sends. Right (network.md: lost neighbours are dialled; a node recovers after a move): the member,
which has not moved, gets the message within 90 s. With `control` the router's port is 7000 too."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    home, port = Home(net), 7000 if "control" in sys.argv else 7777
    server = Host(net, home, "--listen", ":7000", "--advertise", f"{home.ip}:{port}").start()
    run(net, home.ns, f"""nft 'table ip home {{ chain in {{ type nat hook prerouting priority -100; iifname eth0 udp dport {port} dnat to 192.168.1.2:7000; }}; }}'
        nft insert rule ip home through ct status dnat accept""")
    phone = Host(net, home).start().join(server.create())
    linked([server, phone]), chatter(server, 1, readers=[phone])
    phone.ok("POST", "/v1/node/sleep")
    phone.move(home), sleep(3)
    phone.ok("POST", "/v1/node/wake")
    began, id = now(), phone.send("hello")
    ok = until(lambda: server.has(id), 90, 0.5)
    return ok, f"after {now() - began:.0f} s the member {'has' if ok else 'lacks'} the message; phone: {phone.brief()}"

launch(case)
