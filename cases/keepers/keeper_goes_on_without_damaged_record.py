#!/usr/bin/env python3
"""Two keepers are down while Ann writes, so only the first stores her last two messages, which are never kept. She does not return. A few bytes of one go bad on that keeper's disk.
The two others are back, and Bob gives the missing message up. The operator runs `accept-loss`. Later one of those two keepers goes down.
Right (K2; K13: a keeper passes what a sibling has passed): the first keeper has gone on without the record, so Bob's next message is kept. With `control` no bytes go bad."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need, statuses

control = "control" in sys.argv

def seats(fleet):
    return [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "full", "channels", "bytes", "disk_error") if s.get(k)} for s in statuses(fleet)]

def case(net):
    fleet, ann, bob = Fleet(net), Node(net).start().create(), Node(net).start()
    a, b, c = fleet.keepers
    fleet.attach(ann), need(kept(ann, ann.send("hello")), "kept"), bob.join(ann).ok("POST", "/sync?by=keepers"), sleep(1), bob.kill()
    b.kill(), c.kill(), ann.send(payload("lone", 2000)), ann.send("after"), sleep(4), ann.kill(), a.proc.terminate(), a.proc.wait()
    a.channel = ann.channel
    need(os.path.getsize(log := a.file("*.log")) > 2000, "stored")
    if not control:
        with open(log, "r+b") as f:
            f.seek(-1000, os.SEEK_END), f.write(b"zzzz")
    for k in a, b, c:
        fleet.start(k)
    bob.start(), need(until(lambda: all(s and s["ready"] + s["filling"] == s["seats"] for s in statuses(fleet)), 60, 1), "compared")
    control or (need(until(lambda: statuses(fleet)[0]["broken"], 30, 1), "damaged"), until(lambda: (s := bob.status())["missing"] or s["skipped"], 60))
    bob.ok("POST", "/give-up"), (by_two := kept(bob, bob.send("going on"))), fleet.command("accept-loss")
    until(lambda: not statuses(fleet)[0]["broken"], 70, 1), c.kill()
    id = bob.send("again")
    got = until(lambda: kept(bob, id), 15)
    return by_two and got, f"kept by the two sound keepers: {by_two}; kept without one of them: {got}; the status has {seats(fleet)}"

launch(case)
