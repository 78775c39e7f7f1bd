#!/usr/bin/env python3
"""The operator replaces a running keeper. While the newcomer copies, it and one that stays are down together for 6 s. No folder is lost, and the other two run throughout.
Right (docs/keepers.md): the copy goes on, the change takes effect, and messages are kept again. Only two lost folders show as stuck.
With `cut` nothing restarts: the network between the keepers is out for 7 s, up to three times. With `control` there is no fault."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need, statuses, ready, operate

control = "control" in sys.argv

def seats(fleet):
    return [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "behind", "disk_error") if s.get(k)} for s in statuses(fleet)]

def case(net):
    fleet, ann, new = Fleet(net), Node(net).start().create(), Node(net)
    fleet.attach(ann)
    last = [ann.send(payload(f"m{i}", 50000)) for i in range(100)][-1]
    need(until(lambda: kept(ann, last), 40), "kept"), sleep(1), ann.ok("POST", "/v1/node/sleep")
    sh("tc", "qdisc", "add", "dev", f"v{new.n}", "root", "tbf", "rate", "2mbit", "burst", "32k", "latency", "100ms")
    address, said = fleet.enrol(new), []
    fleet.start(new), net.spawn(lambda: said.append(operate(fleet, ann, "replace", fleet.keepers[2].key, address)))
    sleep(4), need(statuses(fleet)[2]["filling"], "the newcomer is copying")
    if control:
        pass
    elif "cut" in sys.argv:
        for _ in range(3):
            net.rule("out", "ip protocol udp"), sleep(7), net.heal("out"), sleep(3)
            if any(s and s["stuck"] for s in statuses(fleet)):
                break
    else:
        new.kill(), fleet.keepers[1].kill(), sleep(6), fleet.start(fleet.keepers[1]), fleet.start(new)
    sh("tc", "qdisc", "del", "dev", f"v{new.n}", "root")
    well = until(lambda: ready(fleet) and said, 40)
    ann.ok("POST", "/v1/node/wake")
    good = kept(ann, ann.send("hello"))
    return bool(well) and good, f"the seats are {seats(fleet)}; the command said {said}; a message is kept: {good}"

launch(case)
