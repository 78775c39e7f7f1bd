#!/usr/bin/env python3
"""An invite is made, with no introducer. The members go offline, and the fleet grows or is drained until none of the channel's first three keepers has a seat in it.
All three are still on the list, and run at the addresses that the invite names.
Right (docs/keepers.md: "An old pass works as long as some keeper runs at an address that it names ... the same goes for an invite"): a newcomer gets the kept message in 60 s.
With `control` one of the three keeps its seat."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need, statuses, ready

control = "control" in sys.argv

def seats(fleet):
    return [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "full", "channels", "bytes", "disk_error") if s.get(k)} for s in statuses(fleet)]

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann), need(kept(ann, id := ann.send("hello")), "kept")
    invite = ann.invite()
    ann.kill()
    for old in fleet.keepers[:2 if control else 3]:
        listed = fleet.enrol(new := Node(net))
        fleet.start(new), fleet.command("add", listed), fleet.command("drain", old.key)
    need(until(lambda: ready(fleet), 20), "ready")
    bob = Node(net).start().join(invite)
    status, reply = bob.call("POST", "/sync?wait=60", timeout=70)
    return bob.has(id), f"Sync gave {status} {reply.get('error', '')}; Bob has {bob.brief()}"

launch(case)
