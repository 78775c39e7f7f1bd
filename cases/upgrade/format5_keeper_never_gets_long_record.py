#!/usr/bin/env python3
"""SKEIN FIFTH_RELEASE. A fleet of the fifth release has an owned channel. While its first keeper is down for the upgrade, the moderator purges a spammer of 7,000 posts, and sleeps.
Right (docs/keepers.md: "restart one keeper at a time, and wait for its /healthz"): the upgraded keeper gets ready.
With `wipe` the purge comes before, and the new keeper starts on an empty folder. With `earlier` it comes before too, and single posts are removed meanwhile.
With `control` the spammer had 300 posts."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

control = "control" in sys.argv

def seats(fleet):
    return [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "behind", "disk_error") if s.get(k)} for s in statuses(fleet)]

from bulk import bulk, count
from fleet_status import need, statuses, ready

def case(net):
    new, net.binary, spam, wipe = net.binary, os.path.abspath(sys.argv[2]), 300 if control else 7000, "wipe" in sys.argv
    fleet, mod, spammer = Fleet(net), Node(net).start().create(owner_key="5a" * 32), Node(net).start()
    k = fleet.keepers[0]
    fleet.attach(mod), linked([mod, spammer.join(mod)]), bulk(spammer, spam, 20, 4)
    need(until(lambda: count(mod) >= spam, 40) and kept(mod, mod.send("stop")), "the spam is kept"), spammer.kill(), sleep(2)
    earlier, posts = "earlier" in sys.argv, [mod.ok("POST", "/messages", b"post")["post"] for _ in range(12 * ("earlier" in sys.argv))]
    wipe or earlier or k.kill()
    mod.ok("PUT", f"/members/{spammer.key}", {"role": "none", "redact": True, "keep": []}, timeout=60)
    sleep(6), mod.ok("POST", "/sync?by=keepers", timeout=40), mod.ok("POST", "/v1/node/sleep")
    if earlier:
        k.kill(), mod.ok("POST", "/v1/node/wake"), [mod.ok("POST", "/redactions", {"posts": [p]}) for p in posts], sleep(25), mod.ok("POST", "/v1/node/sleep")
    wipe and (k.kill(), shutil.rmtree(k.dir))
    net.binary, began = new, now()
    fleet.start(k)
    well = until(lambda: ready(fleet), 60, 0.5)
    return well, f"after {now() - began:.0f} s the seats are {seats(fleet)}"

launch(case)
