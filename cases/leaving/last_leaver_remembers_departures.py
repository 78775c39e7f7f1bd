#!/usr/bin/env python3
"""No fault, and never more than four members. While D sleeps, X leaves, and a guest joins and leaves 25 times. D wakes. Then A leaves, and then D.
Right: every member has left, so D deletes its copy. With `control` the guest comes 5 times.
With `restore` D is restored from a backup made before X left, and must send again within 100 s, since its only fellow member is online."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, d, x = net.members(3)
    invite, guest = a.invite(), Node(net).start()
    def leave(n, wait=20):
        n.ok("DELETE", "")
        return until(lambda: not n.ok("GET", "/v1/node")["leaving"], wait)
    chatter(a, 3, readers=[d, x]), sleep(2)
    net.inside(d.ns, lambda: sh(net.binary, "backup", "--dir", d.dir, d.dir + ".tar"))
    d.ok("POST", "/v1/node/sleep")
    assert leave(x)
    for _ in range(5 if "control" in sys.argv else 25):
        guest.join(invite)
        assert until(lambda: len(guest.ids()) == 3, 20) and leave(guest)
    if "restore" in sys.argv:
        d.kill(), shutil.rmtree(d.dir), os.mkdir(d.dir, 0o700), sh("tar", "-xf", d.dir + ".tar", "-C", d.dir), d.start()
        return until(lambda: d.post("back")[0] == 200, 100), f"a send gives {d.post('back')}"
    d.ok("POST", "/v1/node/wake"), linked([a, d]), sleep(20)
    assert leave(a)
    return leave(d, 60), f"D is leaving: {d.ok('GET', '/v1/node')['leaving']}"

launch(case)
