#!/usr/bin/env python3
"""A server and three phones. Ann writes two short lines. The packets of the first are lost, the second arrives, and her phone is suspended before it is asked
for the first. Bob is awake then, and Cay wakes 5 s later. Both call Sync.

Right: both succeed. They have all that any member in reach has delivered, and neither line is confirmed.
Wrong: Sync fails for as long as Ann stays away. With `control` no packet is lost."""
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
    ann.send(payload("first", 300)), sleep(0.3)
    second = ann.send("second")
    if not until(lambda: server.has(second) if control else server.status()["parked"], 15):
        raise RuntimeError("the second line did not reach the server")
    ann.proc.send_signal(signal.SIGSTOP), net.heal("lost"), sleep(5)
    cay.ok("POST", "/v1/node/wake")
    got = {}
    for t in [net.spawn(lambda n: got.update({n: n.call("POST", "/sync?wait=25", timeout=35)}), n) for n in (bob, cay)]:
        t.join()
    same = all(set(n.ids()) == set(server.ids()) for n in (bob, cay))
    return got[bob][0] == got[cay][0] == 204 and same, f"Bob's Sync gave {got[bob]}, and Cay's {got[cay]}; their logs equal the server's: {same}; the server is synced: {server.status()['synced']}"

launch(case)
