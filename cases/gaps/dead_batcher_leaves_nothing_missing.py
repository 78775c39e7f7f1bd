#!/usr/bin/env python3
"""Default settings, seven members. Three write 120 messages a second, and every app calls Sync now and then. The carrier's uplink drops to 300 kbit/s
for 1.5 s, and then the carrier dies for good. It has no unconfirmed message of its own. The authors publish again, and every member gets every message.
Right (docs/retention.md: Missing is what messages wait for): a minute later nothing is missing, and Sync works.
With `control` no app calls Sync before the end."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    nodes = net.members(7)
    authors, syncing, sent = nodes[4:], list(nodes) * ("control" not in sys.argv[2:]), []
    def sync(n):
        while n in syncing:
            n.call("POST", "/sync?wait=5"), sleep(0.3)
    def write(n):
        while n in authors:
            sent.append(n.send(payload("x", 800))), sleep(0.025)
    writers = [net.spawn(write, n) for n in authors]
    for n in syncing:
        net.spawn(sync, n)
    def idle_carrier():
        for n in nodes:
            if n.status()["carrying"] and n in authors:  # another writes in its place
                other = next(m for m in nodes if m not in authors)
                authors.remove(n), authors.append(other), writers.append(net.spawn(write, other)), sleep(2)
            elif n.status()["carrying"] and not n.status()["outbox"]:
                return n
    sleep(6)
    if not (carrier := until(idle_carrier, 40)):
        raise RuntimeError("no carrier without messages of its own")
    net.inside(carrier.ns, lambda: sh("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "300kbit", "burst", "4k", "latency", "200ms"))
    sleep(1.5), carrier.kill(), nodes.remove(carrier), sleep(4), authors.clear()
    for t in writers:
        t.join()
    sleep(60), syncing.clear()
    lacking = sum(len(set(sent) - set(n.ids())) for n in nodes)
    missing, codes = sum(bool(n.status()["missing"]) for n in nodes), [n.call("POST", "/sync?wait=5")[0] for n in nodes]
    return not lacking and not missing and set(codes) == {204}, (f"of {len(sent)} messages the six lack {lacking} in all; {missing} report something missing; "
                                                                 f"{sum(n.status()['parked'] for n in nodes)} parked; Sync gives {codes}")

launch(case)
