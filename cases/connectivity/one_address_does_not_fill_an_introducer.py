#!/usr/bin/env python3
"""One host with no key and no invite registers made-up members with an introducer, from 130 of its ports, for a few seconds. It then falls silent.
Afterwards Ann makes a channel, and Bob joins it. Each is behind a home router, so they need the introducer.
Right (N2, N4; introducer/table.go bounds "what one address can take of the table"): Bob gets Ann's message.
With `control` the host sends as many registrations from one port."""
import os, struct, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from inet import *

PORTS, EACH, BURST = 130, 8192, 64
REGISTER, CHALLENGE, ROSTER = b"\x16", 0x17, 0x18


def register(s, count):
    """Registers that many new members from a socket, in bursts that wait for their answers."""
    packet = lambda cookie: REGISTER + b"one made-up name" + os.urandom(8) + bytes(8) + cookie + bytes(6)
    s.send(packet(bytes(8)))
    while (challenge := s.recv(2000))[0] != CHALLENGE:
        pass
    while count > 0:
        for _ in range(BURST):
            s.send(packet(challenge[-8:]))
        try:
            for _ in range(BURST):
                count -= s.recv(2000)[0] == ROSTER
        except TimeoutError:
            pass


def case(net):
    internet(net)
    server, greedy, began = Host(net, "v4").introduce(), Host(net, "v4"), now()
    sleep(2)
    sockets = [net.inside(greedy.ns, lambda: socket.socket(type=socket.SOCK_DGRAM)) for _ in range(PORTS)]
    for s in sockets[:1] * PORTS if "control" in sys.argv else sockets:
        s.settimeout(3), s.connect((server.ip4, 7400)), register(s, EACH)
    took = now() - began
    ann, bob = (Host(net, Home(net), "--no-tunnel").start() for _ in range(2))
    id = ann.create(introducers=[server.at4]).send("hello")
    sleep(2), bob.join(ann)
    came = bool(until(lambda: bob.has(id), 60, 0.5))
    return came, f"one address sent {PORTS * EACH} registrations of 47 bytes in {took:.0f} s; Bob {'has' if came else 'lacks'} the message after up to 60 s; {bob.brief()}"


launch(case)
