#!/usr/bin/env python3
"""One keeper is cut off while the other two keep Ann's messages. One of those loses its folder, and refills over a slow line, as the first catches up.
Before either has the messages, the last holder's volume is rolled back to a snapshot. Bob, who has slept, syncs by keepers while Ann sleeps.
Right (docs/keepers.md: with two folders lost "the status says stuck"; only two rollbacks go unreported): his sync fails or has the messages, or the status shows the loss.
With `control` the snapshot's files are copied back, which loses just as much, and is noticed. With `down` the first keeper is stopped, and not cut off. Needs a loop device."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    rolled, wiped, absent = fleet.keepers
    image, snapshot, first = rolled.dir + ".img", rolled.dir + ".snapshot", rolled.dir + ".first"
    statuses = lambda: [k["status"] for k in json.loads(net.inside(ann.ns, lambda: subprocess.run([net.binary, "fleet", "status", fleet.dir, "--json"], capture_output=True)).stdout)["keepers"]]
    ready = lambda: all(s and s["ready"] == s["seats"] and not s.get("stuck") for s in statuses())
    seats = lambda: [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "behind") if s.get(k)} for s in statuses()]
    rolled.kill(), os.rename(rolled.dir, first), os.mkdir(rolled.dir, 0o700)
    sh("truncate", "-s", "256M", image), sh("mkfs.ext4", "-q", image), sh("mount", "-o", "loop", image, rolled.dir), os.rmdir(rolled.dir + "/lost+found")
    sh("cp", "-a", first + "/.", rolled.dir), fleet.start(rolled), need(until(ready, 30), "ready")
    fleet.attach(ann), kept(ann, ann.send("welcome")), bob.ok("POST", "/sync?by=keepers"), bob.ok("POST", "/v1/node/sleep"), sleep(2)
    sh("fsfreeze", "-f", rolled.dir), sh("cp", "--sparse=always", image, snapshot), sh("fsfreeze", "-u", rolled.dir)
    absent.kill() if "down" in sys.argv else net.isolate("cut", absent)
    id = [ann.send(payload(f"m{i}", 50000)) for i in range(80)][-1]
    need(until(lambda: kept(ann, id), 40), f"kept: {ann.status()}")
    sleep(6), ann.ok("POST", "/v1/node/sleep"), wiped.kill(), shutil.rmtree(wiped.dir)
    for k in wiped, absent:
        sh("tc", "qdisc", "add", "dev", f"v{k.n}", "root", "tbf", "rate", "1mbit", "burst", "32k", "latency", "100ms")
    fleet.start(absent) if "down" in sys.argv else net.heal("cut")
    fleet.start(wiped), sleep(15)
    before = seats()
    rolled.kill(), sh("umount", rolled.dir), sh("mount", "-o", "loop", snapshot, rolled.dir)
    if "control" in sys.argv:
        shutil.rmtree(first), sh("cp", "-a", rolled.dir, first), sh("umount", rolled.dir), sh("cp", "-a", first + "/.", rolled.dir)
    fleet.start(rolled)
    for k in wiped, absent:
        sh("tc", "qdisc", "del", "dev", f"v{k.n}", "root")
    well = until(ready, 20)
    bob.ok("POST", "/v1/node/wake")
    status, has = bob.call("POST", "/sync?by=keepers&wait=15")[0], bob.has(id)
    return not 200 <= status < 300 or has or not well, (f"before the rollback the seats were {before}, and now {seats()}; Bob's sync got {status}, and he has {len(bob.ids())} of 81 messages; "
                                                        f"Ann is told that the last is kept: {ann.ok('GET', f'/messages/{id}').get('kept')}")

launch(case)
