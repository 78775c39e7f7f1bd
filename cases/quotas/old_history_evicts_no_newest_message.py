#!/usr/bin/env python3
"""A channel has 1.5 MB of history, which Cay holds. While she sleeps, Ann, who keeps only 100 KB, attaches a fleet with `--retain-bytes 600KB`. Bob syncs and sleeps.
Ann writes one line, which is kept, and sleeps. Cay wakes, syncs and sleeps. Nobody writes anything more. Bob wakes.
Right (docs/keepers.md: "the oldest messages go"; V2, Y4): the channel's newest message is still at the keepers, so his Sync brings it. With `control` Cay stays asleep."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (cay, bob) = Fleet(net), net.members(2)
    ann = Node(net).start().join(cay, retain_bytes=100_000)
    sizes = lambda: [k["status"]["bytes"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]
    fleet.command("set", "--retain-bytes", "600KB"), linked([ann, bob, cay]), bob.join(cay, retain_bytes=100_000)
    chatter(cay, 300, 5000, [ann, bob], rate=50), sleep(4)
    assert ann.status()["trimmed"] and bob.status()["trimmed"], "not trimmed"
    cay.ok("POST", "/v1/node/sleep"), fleet.attach(ann)
    first = ann.send("we have keepers now")
    assert until(lambda: kept(ann, first), 70), "not kept"
    bob.ok("POST", "/sync?by=keepers"), bob.ok("POST", "/v1/node/sleep")
    assert kept(ann, news := ann.send("news")), "the news is not kept"
    invite, before = ann.invite(), sizes()
    ann.ok("POST", "/v1/node/sleep")
    if "control" not in sys.argv:
        cay.join(invite), cay.ok("POST", "/v1/node/wake"), cay.ok("POST", "/sync?by=keepers", timeout=40), sleep(15), cay.ok("POST", "/v1/node/sleep")
    sleep(3), bob.ok("POST", "/v1/node/wake")
    status, reply = bob.call("POST", "/sync?by=keepers&wait=60", timeout=70)
    return bob.has(news), f"Bob's Sync got {status} {reply.get('error', '')}; he has the news: {bob.has(news)}; {bob.brief()}; the keepers held {before} bytes, and now {sizes()}"

launch(case)
