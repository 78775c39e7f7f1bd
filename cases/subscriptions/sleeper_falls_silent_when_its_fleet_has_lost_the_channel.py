#!/usr/bin/env python3
"""SKEIN [control] [paused]. The fleet has lost all three folders, and the member that attached it is away. Bob's app calls Subscribe, as the manual has it do at each start,
gets no_keepers, and puts the node to sleep. With `paused` the fleet is sound, Bob has paused the channel, and his line is down. The control leaves the call out.
Right (docs/waking.md has the node call silent keepers "less and less often" only after a leave; a paused channel is owed no push): a minute later the sleeper sends next to nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fcm import *

def case(net):
    fleet, service = fleet_with_fcm(net)
    ann, target = Node(net).start().create(), Device(service, "/push/bob").subscription
    fleet.attach(ann), kept(ann, ann.send("hello"))
    bob = Node(net).start().join(ann)
    bob.ok("POST", "/sync?by=keepers"), bob.ok("PUT", "/subscription", target), ann.kill()
    sh("nft", "-f", "-", text=f"table bridge t {{ counter up {{}}; chain m {{ type filter hook prerouting priority -10; ip saddr {bob.ip} counter name up; }}; }}")
    if "paused" in sys.argv:
        bob.ok("POST", "/pause"), net.isolate("line", bob)
    else:
        for k in fleet.keepers:
            k.kill(), shutil.rmtree(k.dir), os.mkdir(k.dir)
        for k in fleet.keepers:
            fleet.start(k)
    "control" in sys.argv or bob.call("PUT", "/subscription?wait=3", target)
    bob.ok("POST", "/v1/node/sleep"), sleep(60)
    before = net.packets()["up"]
    sleep(60)
    sent = net.packets()["up"] - before
    return sent < 10, f"in its second minute of sleep the node sent {sent} packets"

launch(case)
