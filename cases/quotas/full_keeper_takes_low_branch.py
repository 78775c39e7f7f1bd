#!/usr/bin/env python3
"""Ann, who has trimmed the channel's start, attaches a fleet. Dan has slept since that start. While one keeper is down he wakes and writes a line, which is kept.
The keeper starts again with a `--disk` that it has used up (with `revoke`, the account is revoked instead; with `lower`, `--channel-bytes` is lowered). 30 s later another keeper stops.
Right (docs/replication.md: a keeper copies from its siblings "past any quota"; K2): the keeper gets ready, and a Sync by keepers brings the line. With `control` Ann writes it, and Dan sleeps on."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (dan, bob) = Fleet(net), net.members(2)
    ann = Node(net).start().join(dan, retain_bytes=100_000)
    linked([ann, bob, dan]), bob.join(dan, retain_bytes=100_000), dan.join(bob, retain_bytes=100_000)
    chatter(ann, 3, 20, [bob, dan]), dan.ok("POST", "/v1/node/sleep")
    chatter(ann, 60, 10000, [ann, bob], rate=50), sleep(4)
    assert ann.status()["trimmed"] and bob.status()["trimmed"], "not trimmed"
    fleet.attach(ann)
    first = ann.send("we have keepers now")
    assert until(lambda: kept(ann, first), 70), "not kept"
    sleep(3), bob.ok("POST", "/v1/node/sleep"), fleet.keepers[2].kill()
    if (writer := ann if "control" in sys.argv else dan) is dan:
        dan.join(ann), dan.ok("POST", "/v1/node/wake")
        assert until(lambda: dan.has(first), 60), "Dan did not catch up"
    last = writer.send("I am back")
    assert until(lambda: kept(writer, last), 50), "the line is not kept"
    [n.ok("POST", "/v1/node/sleep") for n in (ann, dan)]
    if "revoke" in sys.argv:
        fleet.command("revoke", "app", "--force")
    elif "lower" in sys.argv:
        fleet.command("set", "--channel-bytes", "50KB", "--force")
    else:
        fleet.flags = ("--disk", "50KB")
    fleet.start(fleet.keepers[2]), sleep(30)
    seen = json.loads(fleet.command("status", "--json"))["keepers"][2]["status"]
    fleet.keepers[1].kill(), sleep(8), bob.ok("POST", "/v1/node/wake")
    status, reply = bob.call("POST", "/sync?by=keepers&wait=15", timeout=30)
    return status == 204 and bob.has(last), f"30 s after its start the keeper had {seen['ready']} of {seen['seats']} seats ready; with another down, Sync got {status} {reply.get('error', '')}"

launch(case)
