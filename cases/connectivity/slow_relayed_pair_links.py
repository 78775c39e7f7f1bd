#!/usr/bin/env python3
"""Two members behind symmetric NAT can meet only by an introducer's relay. One's line has a round trip of 5 s and no loss, as on a jammed mobile link.
Right (as in slow_pair_links, for a direct link): its message arrives within 150 s. With `control` the round trip is 3 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def delay(net, address, seconds):
    """Makes a stand-in at the hub for an address, which holds each packet back. Returns the stand-in's address."""
    sh("sh", "-ec", "ip link set lo up; ip addr add 198.19.0.1/32 dev lo")
    front, backs, held = socket.socket(type=socket.SOCK_DGRAM), {}, queue.Queue()
    front.bind(("198.19.0.1", 7400))
    def carry(source, route):
        while True:
            data, sender = source.recvfrom(2048)
            held.put((now() + seconds, data, *route(sender)))
    def outward(sender):
        if sender not in backs:
            backs[sender] = socket.socket(type=socket.SOCK_DGRAM)
            backs[sender].bind(("198.19.0.1", 0))
            net.spawn(carry, backs[sender], lambda _: (front, sender))
        return backs[sender], address
    def release():
        while True:
            due, data, by, to = held.get()
            sleep(max(0, due - now())), by.sendto(data, to)
    net.spawn(carry, front, outward), net.spawn(release)
    return "198.19.0.1"

def case(net):
    internet(net)
    introducer = Host(net, "v4").introduce()
    ann, phone = (Host(net, Home(net, symmetric=True)).start() for _ in range(2))
    slow = delay(net, (introducer.ip4, 7400), 1.5 if "control" in sys.argv else 2.5)
    sh("nft", f"table ip slow {{ chain c {{ type nat hook prerouting priority -100; ip saddr {phone.ip4} ip daddr {introducer.ip4} dnat to {slow}; }}; }}")
    phone.join(ann.create(introducers=[introducer.at4]))
    began, id = now(), phone.send("hello")
    ok = until(lambda: ann.has(id), 150, 1)
    return ok, f"after {now() - began:.0f} s the other {'has' if ok else 'lacks'} the message; {phone.brief()} {phone.status()['introducers']}"

launch(case)
