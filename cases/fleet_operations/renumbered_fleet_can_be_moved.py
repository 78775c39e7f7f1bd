#!/usr/bin/env python3
"""All three keepers get new IP addresses, with their folders. The operator moves each with `fleet replace DIR KEY KEY@IP:PORT`, and adds --force if that is refused.
Right (docs/keepers.md, "Move one, with its folder"): each command ends well, and the fleet gets ready. With `control` only two keepers move."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need, statuses, ready, operate

control = "control" in sys.argv

def seats(fleet):
    return [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "behind", "disk_error") if s.get(k)} for s in statuses(fleet)]

def case(net):
    fleet, office = Fleet(net), Node(net)
    need(until(lambda: ready(fleet), 20), "ready")
    moved, said = fleet.keepers[control:], []
    for k in moved:
        k.kill()
        old, k.ip = k.ip, f"10.20.0.{100 + k.n}"
        net.inside(k.ns, lambda: sh("ip", "-batch", "-", text=f"addr del {old}/24 dev eth0\naddr add {k.ip}/24 dev eth0\n"))
    [fleet.start(k) for k in moved]
    for k in moved:
        move = lambda *more: operate(fleet, office, "replace", k.key, f"{k.key}@{k.ip}:7500", "--wait", "30s", *more)
        said.append(move("--force") if (first := move())[0] else first)
    return not any(code for code, _ in said) and until(lambda: ready(fleet), 20), f"the moves gave {said}"

launch(case)
