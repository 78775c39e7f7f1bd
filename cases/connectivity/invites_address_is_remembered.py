#!/usr/bin/env python3
"""An always-on member at home advertises its router's port. A phone joins on the home Wi-Fi with its invite, which names both addresses, and no introducer.
It leaves the house, links from outside, comes home, where the router has no hairpin, and sends. Right (api.md: an invite works while any address in it answers):
the member, which has not moved, gets the message within 90 s. With `control` the phone's app is restarted at home."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    internet(net)
    home = Home(net)
    server = Host(net, home, "--listen", ":7000", "--advertise", f"{home.ip}:7000").start()
    run(net, home.ns, """nft 'table ip home { chain in { type nat hook prerouting priority -100; iifname eth0 udp dport 7000 dnat to 192.168.1.2:7000; }; }'
        nft insert rule ip home through ct status dnat accept""")
    phone = Host(net, home).start().join(server.create())
    linked([server, phone]), chatter(server, 1, readers=[phone])
    phone.move(Home(net)), phone.ok("POST", "/v1/node/network-changed")
    if not until(lambda: any(n["addr"].startswith(home.ip) for n in phone.status()["neighbours"]), 40):
        raise RuntimeError("the phone did not link from outside")
    phone.move(home), phone.ok("POST", "/v1/node/network-changed")
    if "control" in sys.argv:
        phone.kill(), phone.start()
    began, id = now(), phone.send("hello")
    ok = until(lambda: server.has(id), 90, 0.5)
    return ok, f"after {now() - began:.0f} s the member {'has' if ok else 'lacks'} the message; phone: {phone.brief()}"

launch(case)
