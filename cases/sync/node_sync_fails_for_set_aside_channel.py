#!/usr/bin/env python3
"""Bob's phone is off while Ann's message is kept. At his next start the channel's files fail to open (EIO), so it is set aside. His app makes the documented visit: Wake, and node.SyncBy keepers.
Right (Y4, Y10; go doc Node.Sync: "all channels at once, but those that are paused or asleep"): that fails, or he has the message. With `control` no call fails. Needs strace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

CONTROL = "control" in sys.argv

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann), kept(ann, ann.send("hello"))
    bob = Node(net).start().join(ann)
    bob.ok("POST", "/sync?by=keepers"), bob.proc.terminate(), bob.proc.wait()
    assert kept(ann, id := ann.send("news"))
    paths = "".join(f" -P {p}" for p in [f"{bob.dir}/channels/{bob.channel}.settings", *glob.glob(f"{bob.dir}/log/{bob.channel}/*")])
    with open(wrapper := net.folder + "/faulty", "w") as f:
        f.write(f'#!/bin/sh\nstrace -f -qq -o /dev/null {paths} -e trace=openat {"" if CONTROL else "-e inject=openat:error=EIO"} -p $$ >/dev/null &\nsleep 1\nexec {net.binary} "$@"\n')
    os.chmod(wrapper, 0o755)
    net.binary = wrapper
    bob.start().ok("POST", "/v1/node/wake")
    aside = len(bob.ok("GET", "/v1/node")["set_aside"])
    assert CONTROL or aside, "the channel was not set aside"
    status, by = bob.call("POST", "/v1/node/sync?wait=10&by=keepers")[0], bob.local.headers.get("Skein-Synced-By")
    has = bob.state(id) == "confirmed"
    return has or status >= 400 and not CONTROL, f"{aside} of 1 channels set aside; node.Sync gave {status}, by {by}; Bob has the kept message: {has}"

launch(case, 175)
