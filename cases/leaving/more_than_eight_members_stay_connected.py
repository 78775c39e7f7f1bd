#!/usr/bin/env python3
"""No fault, and no introducer. A host invites eleven phones. The first joins, syncs and sleeps before the others come. They join, talk and
sleep too. One of them wakes, and the host leaves. Then everybody is online.

Right: the first phone stays in the channel and can reach all the others, so it gets their confirmed messages (B2, S6, M1).
control: there are five phones."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host, first, *phones = [Node(net).start() for _ in range(6 if "control" in sys.argv else 12)]
    nap, wake = (lambda n: n.ok("POST", "/v1/node/sleep")), lambda n: n.ok("POST", "/v1/node/wake")
    invite = host.create().invite()
    first.join(invite), chatter(host, 2, readers=[host, first]), sleep(3), nap(first)
    [n.join(invite) for n in phones], linked([host, *phones]), chatter(host, 3, readers=phones), sleep(10)
    [nap(n) for n in phones], sleep(3)
    wake(phones[0]), phones[0].ok("POST", "/sync?wait=30", timeout=40), sleep(3), host.ok("DELETE", "")
    if not until(lambda: not host.ok("GET", "/v1/node")["leaving"], 30):
        raise RuntimeError("the host did not leave")
    [wake(n) for n in phones[1:] + [first]]
    id = phones[0].send("the meeting has moved to Friday")
    state = phones[0].state(id, 30)
    got = until(lambda: first.has(id), 120, 1)
    return got, f"the message is {state}; the first phone has it: {got}; {first.brief()}"

launch(case)
