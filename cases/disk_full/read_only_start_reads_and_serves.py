#!/usr/bin/env python3
"""An always-on member holds 50 messages, and 5 saved ones that nobody else has. It stops cleanly, its volume turns read-only, and it is started again.
A newcomer joins. 20 s later the volume is writable again.
Right ("A volume that has turned read-only is still read, served and backed up"): the app reads 55 messages meanwhile, and the newcomer gets them,
at the latest once the volume is writable. With `control` the volume stays writable."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a = Node(net)
    os.mkdir(a.dir), sh("mount", "-t", "tmpfs", "none", a.dir), a.start().create()
    b, invite = Node(net).start().join(a), a.invite()
    linked([a, b]), chatter(a, 50, readers=[b]), b.proc.terminate(), b.proc.wait()
    for i in range(5):
        a.send(f"saved {i}")
    sleep(3), a.proc.terminate(), a.proc.wait()
    if "control" not in sys.argv:
        sh("mount", "-o", "remount,ro", a.dir)
    a.start()
    c = Node(net).start().join(invite)
    until(lambda: len(c.ids()) == 55, 20, 1)
    status, page = a.call("GET", "/messages")
    health = a.dial(5)
    health.request("GET", "/healthz")
    health, served = health.getresponse().status, len(c.ids())
    sh("mount", "-o", "remount,rw", a.dir), until(lambda: len(c.ids()) == 55, 45, 1)
    return status == 200 and len(c.ids()) == 55, (f"a read gave {status} {page.get('code', '')} and /healthz {health}; the newcomer had {served} of 55, and has {len(c.ids())} after "
        f"the volume is writable; set aside: {[x['reason'][-40:] for x in a.ok('GET', '/v1/node')['set_aside']]}")

launch(case)
