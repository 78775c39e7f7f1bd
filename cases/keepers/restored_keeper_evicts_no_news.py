#!/usr/bin/env python3
"""The first keeper's folder is copied while it has 1 MB of a channel. The operator sets 600 KB and a short age, all expires, and the age is raised to an hour.
The other two keepers lose their folders and refill, one at a time. Ann's next line is kept. The first keeper is restored from the copy, gets ready, and later goes down.
Right (K2, K3, Y4; docs/keepers.md: "the oldest messages go"): the other two still have the line, so Bob's Sync brings it. With `control` the first is wiped instead of restored."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    first, *others = fleet.keepers
    statuses = lambda: [k["status"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]
    def renew(k, copy=None):
        k.kill(), shutil.rmtree(k.dir), copy and os.rename(copy, k.dir), fleet.start(k)
        assert until(lambda: all(s and s["ready"] == s["seats"] for s in statuses()), 60, 0.5), "not ready"
        sleep(3)
    fleet.attach(ann), chatter(ann, 200, 5000, [bob], rate=100), sleep(2)
    first.kill(), shutil.copytree(first.dir, first.dir + ".old"), fleet.start(first), sleep(2)
    fleet.command("set", "--retain-bytes", "600KB", "--retain-age", "10s"), chatter(ann, 200, 5000, [bob], rate=100), sleep(1)
    for phone in ann, bob:
        phone.ok("POST", "/sync?by=keepers"), phone.ok("POST", "/v1/node/sleep")
    sleep(16), fleet.command("set", "--retain-age", "1h")
    for k in others:
        renew(k)
    ann.ok("POST", "/v1/node/wake")
    assert kept(ann, news := ann.send("news")), "not kept"
    sleep(1), ann.kill(), renew(first, "control" not in sys.argv and first.dir + ".old"), sleep(3)
    sizes = [s["bytes"] for s in statuses()]
    first.kill(), bob.ok("POST", "/v1/node/wake")
    status, reply = bob.call("POST", "/sync?by=keepers&wait=50", timeout=60)
    return bob.has(news), f"Bob's Sync got {status} {reply.get('error', '')}; he has the kept news: {bob.has(news)}; {bob.brief()}; the keepers held {sizes} bytes"

launch(case)
