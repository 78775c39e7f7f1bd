#!/usr/bin/env python3
"""A fleet retains 200 KB of a channel. The channel has 3 MB of history, which Cay holds. While she sleeps, Ann, who keeps only 100 KB,
attaches the fleet. Cay wakes once for 15 s. The operator then limits channels to 1 MB, and Ann writes a line.
Right (docs/keepers.md: "the oldest messages go"; T2, K10, V2): retention holds the channel well under its quota, so the line is kept. With `control` Cay stays asleep."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (cay, bob) = Fleet(net), net.members(2)
    ann = Node(net).start().join(cay, retain_bytes=100_000)
    sizes = lambda: [k["status"]["bytes"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]
    fleet.command("set", "--retain-bytes", "200KB"), linked([ann, bob, cay]), bob.join(cay, retain_bytes=100_000)
    chatter(cay, 300, 10000, [ann, bob], rate=50), sleep(4)
    assert ann.status()["trimmed"] and bob.status()["trimmed"], "not trimmed"
    cay.ok("POST", "/v1/node/sleep"), fleet.attach(ann)
    first = ann.send("we have keepers now")
    assert until(lambda: kept(ann, first), 70), "not kept"
    before = sizes()
    if "control" not in sys.argv:
        cay.join(ann), cay.ok("POST", "/v1/node/wake"), cay.call("POST", "/sync?by=keepers", timeout=40), sleep(15), cay.ok("POST", "/v1/node/sleep")
    fleet.command("set", "--channel-bytes", "1MB")
    news = ann.send("news")
    ok = until(lambda: kept(ann, news), 30, 1)
    return ok, f"the line is kept within 30 s: {ok}; fleet error={ann.status()['fleet'].get('error')!r}; the keepers, which retain 200,000 bytes, held {before}, and now {sizes()}"

launch(case)
