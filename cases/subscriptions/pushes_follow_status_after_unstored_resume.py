#!/usr/bin/env python3
"""Bob has paused a channel with pushes. His disk fills, and Resume fails with 507. The app restarts, the disk gets room, and the node is awake for 20 s. Ann writes.
Right: a push comes exactly if the status says that the channel is not paused. Wrong: the keepers were told of a resume that the restart has forgotten.
With `control` the disk is not full."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, Endpoint

def case(net):
    gateway, fleet, ann, pushes = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start().create(), []
    fleet.attach(ann), kept(ann, ann.send("hello"))
    bob = Node(net)
    disk, bob.dir = bob.dir, bob.dir + "/node"
    os.mkdir(disk), sh("mount", "-t", "tmpfs", "-o", "size=40m", "disk", disk)
    bob.start().join(ann).ok("POST", "/sync"), bob.ok("PUT", "/subscription", Endpoint(gateway, pushes.append).subscription), bob.ok("POST", "/pause"), sleep(3)
    subprocess.run(f"cat /dev/{'null' if 'control' in sys.argv else 'zero'} > {disk}/fill", shell=True, capture_output=True)
    status = bob.call("POST", "/resume")[0]
    sleep(1), bob.kill(), os.remove(disk + "/fill"), bob.start(), sleep(20), bob.ok("POST", "/v1/node/sleep"), sleep(1)
    assert kept(ann, ann.send("news"))
    sleep(6)
    paused = bob.status()["paused"]
    return paused != bool(pushes), f"Resume got {status}; the channel is paused: {paused}, and got {len(pushes)} pushes"

launch(case)
