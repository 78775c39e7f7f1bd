#!/usr/bin/env python3
"""Two keepers were replaced after the fleet folder was backed up, and the operator now works from that backup. Both new keepers lose their folders, and are stuck.
Right (docs/keepers.md): `accept-loss` ends that or fails, and `status` does not show a fleet without them. With `control` the backup is made after the replacements."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need, statuses, ready, operate

control = "control" in sys.argv

def seats(fleet):
    return [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "behind", "disk_error") if s.get(k)} for s in statuses(fleet)]

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann), need(kept(ann, ann.send("welcome")), "kept")
    present, backup = fleet.dir, fleet.dir + ".backup"
    control or shutil.copytree(present, backup)
    fleet.replace(1), fleet.replace(2), sleep(1)
    control and shutil.copytree(present, backup)
    [k.kill() for k in fleet.keepers[1:]], [(shutil.rmtree(k.dir), fleet.start(k)) for k in fleet.keepers[1:]]
    need(until(lambda: all(s and s["stuck"] for s in statuses(fleet)[1:]), 20), "stuck")
    fleet.dir = backup
    codes = [operate(fleet, ann, "accept-loss")[0] for _ in range(2)]
    shown = seats(fleet)
    fleet.dir = present
    well = until(lambda: ready(fleet), 10)
    return well or 0 not in codes, f"accept-loss exited {codes}; that folder's status shows {shown}; the seats are {seats(fleet)}; a message is kept: {kept(ann, ann.send('hello'))}"

launch(case)
