#!/usr/bin/env python3
"""A phone was restored once, has recovered, and has been restarted since. A friend creates a NEW channel, passes the invite on, and sleeps.
The phone joins and writes a greeting.
Right: a send is saved, also offline (S1). The channel did not exist at the restore, so no copy of the folder can have been in it.
control: the phone was never restored."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    b, a = net.members(2)
    if "control" not in sys.argv:
        net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar"))
        a.kill(), shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", a.dir), a.start()
        assert until(lambda: not a.status()["recovering"], 80)
    a.send("all is well"), a.kill(), a.start()
    invite = b.create().invite()
    b.ok("POST", "/v1/node/sleep"), a.join(invite)
    began, last = now(), []
    saved = until(lambda: last.append(a.post("hello")) or last[-1][0] == 200, 60)
    return saved, f"after {now() - began:.0f} s the send gives {last[-1]}"

launch(case)
