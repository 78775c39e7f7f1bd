#!/usr/bin/env python3
"""No introducer. A host invites B and C, who join at different times. B confirms a message of the host's. While both are off, the host leaves. B's phone runs for a
moment: it takes the host's log, the host deletes its copy, and B is stopped. Later B and C are both online.

Right: C gets the confirmed message from B, to whom the host had handed C's address (S6, S10, N2).
control: B runs 3 s longer. term: B gets SIGTERM and not SIGKILL."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host, b, c = [Node(net).start() for _ in range(3)]
    invite = host.create().invite()
    c.join(invite), chatter(c, 1, readers=[c, host]), sleep(3), c.kill(), sleep(15)
    b.join(invite), linked([host, b])
    id = host.send("the meeting has moved to Friday")
    if host.state(id, 30) != "confirmed":
        raise RuntimeError("not confirmed")
    sleep(3), b.kill(), sleep(1)
    host.ok("DELETE", ""), b.start()
    if not until(lambda: not host.ok("GET", "/v1/node")["leaving"], 40, 0.01):
        raise RuntimeError("the host did not leave")
    sleep(3 if "control" in sys.argv else 0)
    (b.proc.terminate(), b.proc.wait()) if "term" in sys.argv else b.kill()
    b.start(), c.start()
    got = until(lambda: c.has(id), 100, 1)
    return got, f"B has the message: {b.has(id)}; C has it: {got}; {c.brief()}"

launch(case)
