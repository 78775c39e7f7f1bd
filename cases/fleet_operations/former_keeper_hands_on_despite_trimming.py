#!/usr/bin/env python3
"""One keeper of four dies and is drained. While it is away, messages that it holds expire at the others. The operator then lengthens the retention, and the keeper returns.
Right (docs/replication.md, rule 5; K6, K7): it hands its channels on, and `fleet revoke` succeeds. With `control` the retention is not lengthened.
With `bytes` the others trim under a byte limit instead."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

control, age = "control" in sys.argv, "bytes" not in sys.argv

def case(net):
    fleet, ann, fourth = Fleet(net), Node(net).start(), Node(net)
    age or fleet.command("set", "--retain-bytes", "300KB")
    text, channels = fleet.command("pass", "--account", "app"), []
    for _ in range(8):
        ann.create().ok("PUT", "/fleet", {"fleet": text}, timeout=40), channels.append(ann.channel)
    def write(count):
        for ann.channel in channels * count:
            assert kept(ann, ann.send(payload("photo", 50000))), "a message was not kept"
    write(1)
    address = fleet.enrol(fourth)
    fleet.start(fourth), fleet.command("add", address)
    sleep(25), fourth.kill(), sleep(6), fleet.command("drain", fourth.key)
    if age:
        fleet.command("set", "--retain-age", "10s"), sleep(8), control or fleet.command("set", "--retain-age", "720h")
    elif not control:
        write(10), sleep(3)
    "stays" in sys.argv or ann.kill()
    fleet.start(fourth), sleep(3)
    try:
        return True, fleet.command("revoke", "other", "--wait", "75s").strip()
    except RuntimeError as e:
        return False, f"it still has {len(glob.glob(fourth.dir + '/log/*'))} channels; " + str(e).strip().splitlines()[-1]

launch(case, 175)
