#!/usr/bin/env python3
"""Only one keeper stores Ann's last two messages, which are never kept, and she does not return. Bytes of the first go bad there. Bob's Syncs succeed, but that keeper is unhealthy,
so the operator runs `accept-loss`, as docs/keepers.md says. Right (docs/promises.md: a missing message that was never kept does not fail a Sync by keepers): Bob's Syncs still succeed.
With `control` the operator empties that keeper's folder instead."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann, bob = Fleet(net), Node(net).start().create(), Node(net).start()
    a, b, c = fleet.keepers
    fleet.attach(ann), kept(ann, ann.send("hello")), bob.join(ann).ok("POST", "/sync?by=keepers"), sleep(1), bob.kill()
    b.kill(), c.kill(), ann.send(payload("lone", 2000)), ann.send("after"), sleep(4), ann.kill(), a.proc.terminate(), a.proc.wait()
    a.channel = ann.channel
    with open(a.file("*.log"), "r+b") as f:
        f.seek(-1000, os.SEEK_END), f.write(b"zzzz")
    for k in a, b, c:
        fleet.start(k)
    def visit():
        bob.ok("POST", "/v1/node/wake")
        status = bob.call("POST", "/sync?wait=5")[0]
        bob.ok("POST", "/v1/node/sleep")
        return status
    sleep(10), bob.start()
    assert visit() == 204
    if "control" in sys.argv:
        a.kill(), shutil.rmtree(a.dir), fleet.start(a)
    else:
        fleet.command("accept-loss")
    sleep(40)
    got = [visit() for _ in range(10)]
    return got[-1] == 204, f"his Syncs say {got}: {bob.brief()}"

launch(case)
