#!/usr/bin/env python3
"""A server and three phones. Ann writes two short lines. The packets of the first are lost, the second arrives, and her phone is suspended before it is asked
for the first. Bob is awake then, and Cay wakes 5 s later. Both call Sync.

Right (docs/promises.md): Cay's succeeds, since she has all that any member in reach has delivered. Bob has heard of the lines, so his fails and says why.
He reports the first as missing within about a minute. Once Ann returns, both have both lines, and sync. With `control` no packet is lost, and both succeed at once."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    control = "control" in sys.argv[2:]
    server, ann, bob, cay = nodes = net.members(4)
    chatter(ann, 3, readers=nodes), sleep(1), cay.ok("POST", "/v1/node/sleep")
    if not control:
        net.rule("lost", f"ip saddr {ann.ip} ip length > 400")  # picks the packets of the first line
    first = ann.send(payload("first", 300))
    sleep(0.3)
    second = ann.send("second")
    if not until(lambda: server.has(second) if control else server.status()["parked"], 15):
        raise RuntimeError("the second line did not reach the server")
    ann.proc.send_signal(signal.SIGSTOP), net.heal("lost")
    gone = now()
    sleep(5)
    cay.ok("POST", "/v1/node/wake")
    got = {}
    for t in [net.spawn(lambda n: got.update({n: n.call("POST", "/sync?wait=25", timeout=35)}), n) for n in (bob, cay)]:
        t.join()
    same = all(set(n.ids()) == set(server.ids()) for n in (bob, cay))
    told = got[bob][0] == 204 if control else got[bob][0] == 504 and "messages" in got[bob][1]["error"] and until(lambda: bob.status()["missing"], gone + 70 - now())
    ann.proc.send_signal(signal.SIGCONT)
    healed = all(until(lambda: n.has(first) and n.has(second), 30) and n.call("POST", "/sync?wait=25", timeout=35)[0] == 204 for n in (bob, cay))
    return got[cay][0] == 204 and same and told and healed, f"Cay's Sync gave {got[cay]}, and Bob's {got[bob]}; Bob was told in time: {bool(told)}; both have both lines in the end: {healed}"

launch(case)
