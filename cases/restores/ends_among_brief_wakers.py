#!/usr/bin/env python3
"""Ann is restored from a backup that lacks her last line, and stays awake for 45 s. Bob sleeps. They then take turns to wake, sync for up to 3 s and sleep, and are never awake together.
Right (docs/recovery.md): she has her line back and can send, within five turns. With `control` she stays awake."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob) = Fleet(net), net.members(2)
    fleet.attach(ann), kept(ann, ann.send("hello")), bob.ok("POST", "/sync?by=keepers", timeout=40), sleep(5)
    net.inside(ann.ns, lambda: sh(net.binary, "backup", "--dir", ann.dir, ann.dir + ".tar"))
    assert kept(ann, last := ann.send("after the backup")), "not kept"
    bob.ok("POST", "/v1/node/sleep")
    ann.kill(), shutil.rmtree(ann.dir), os.mkdir(ann.dir, 0o700), sh("tar", "-xf", ann.dir + ".tar", "-C", ann.dir), ann.start(), sleep(45)
    assert ann.post("back again", "key")[0] != 200, "Ann does not wait for Bob"
    for turns in range(1, 6):
        if "control" not in sys.argv:
            ann.ok("POST", "/v1/node/sleep"), sleep(1)
        bob.ok("POST", "/v1/node/wake"), bob.call("POST", "/sync?wait=3"), bob.ok("POST", "/v1/node/sleep"), sleep(1)
        ann.ok("POST", "/v1/node/wake"), ann.call("POST", "/sync?wait=3")
        if sent := ann.post("back again", "key")[0] == 200:
            break
    return sent and ann.has(last), f"after {turns} turns Ann can send: {sent}; {ann.brief()}"

launch(case, 150)
