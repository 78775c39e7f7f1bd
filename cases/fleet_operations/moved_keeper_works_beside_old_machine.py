#!/usr/bin/env python3
"""A keeper's machine dies. As docs/keepers.md says, the operator starts its key on another machine, and moves it with `replace KEY KEY@IP:PORT`. Later the old machine boots again,
and its service starts. No list names its address any more. Then one other keeper goes down.
Right (K2, K8): the two listed keepers that are up go on, so within 40 s a message is kept and a Sync by keepers ends. With `control` the old machine stays off."""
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
    fleet.attach(ann), need(kept(ann, ann.send("hello")), "kept")
    old, new = fleet.keepers[2], Node(net)
    old.kill(), shutil.copy(old.dir + ".key", new.dir + ".key"), fleet.start(new)
    fleet.command("replace", old.key, f"{old.key}@{new.ip}:7500"), need(until(lambda: ready(fleet), 20), "ready")
    control or fleet.start(old)
    sleep(5), need(until(lambda: ready(fleet), 20), "ready"), fleet.keepers[1].kill(), sleep(10)
    control or old.kill()  # switching it off again does not help
    id = ann.send("again")
    got, status = until(lambda: kept(ann, id), 30), ann.call("POST", "/sync?wait=5&by=keepers")[0]
    return got and status == 204, f"kept: {got}; Sync gave {status}; the status has {seats(fleet)}"

launch(case)
