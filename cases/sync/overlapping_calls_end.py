#!/usr/bin/env python3
"""Two members on a line with a round trip of 200 ms. One's disk is full for 3 s, and a Sync fails meanwhile. From then on its app calls Sync ten times
a second, as a server does that syncs for each request.
Right: once the disk has room and the status says synced, the calls succeed again. With `control` the disk is never full."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from line import switch

def case(net):
    a, b = Node(net), Node(net)
    os.mkdir(a.dir), sh("mount", "-t", "tmpfs", "-o", "size=8m", "none", a.dir)
    line = switch(net, [a.start(), b.start()])
    line(0.2, 0)
    b.join(a.create()), linked([a, b]), chatter(b, 3, readers=[a])
    calls = []
    def sync():
        began = now()
        status, reply = a.call("POST", "/sync?wait=5")
        calls.append((began, status, reply))
    def app():
        while True:
            net.spawn(sync), sleep(0.1)
    if "control" not in sys.argv:
        subprocess.run(["dd", "if=/dev/zero", f"of={a.dir}/filler"], capture_output=True)
        a.post(payload("big", 20000))
    a.call("POST", "/sync?wait=1")
    net.spawn(app), sleep(2)
    if "control" not in sys.argv:
        os.remove(a.dir + "/filler")
    if not until(lambda: a.status()["synced"], 30):
        raise RuntimeError("the status does not say synced")
    sleep(3)
    since = now()
    sleep(25)
    late = [c for c in calls if c[0] > since]
    failed = [c for c in late if not 200 <= c[1] < 300]
    return not failed, f"{len(failed)} of {len(late)} calls failed, with synced={a.status()['synced']}; {failed[-1][1:] if failed else ''}"

launch(case)
