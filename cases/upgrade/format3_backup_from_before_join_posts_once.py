#!/usr/bin/env python3
"""SKEIN THIRD_RELEASE. A member of one channel is backed up under c127f9f, and upgraded. It joins a second channel and sends under a key. It is restored from the backup, joins again, and retries.
Right: there is one message, and the retry returns its ID or is refused with it. With `control` the backup is made just after the upgrade."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    a = Node(net).start().create()
    backup = lambda: net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar"))
    backup(), a.kill()
    net.binary = new
    a.start(), "control" in sys.argv and backup()
    b = Node(net).start().create()
    a.join(b), linked([a, b])
    assert a.state(first := a.send("pay Bob 10", "order-17"), 30) == "confirmed"
    a.kill(), shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", a.dir)
    a.start().join(b)
    status, reply = until(lambda: (r := a.post("pay Bob 10", "order-17"))[0] != 429 and r, 90)
    assert until(lambda id=a.send("afterwards"): b.has(id), 30)
    named, count = first in json.dumps(reply), len(b.log()) - 1
    return named and count == 1, f"the retry gave {status}, naming the first ID: {named}; B has the text {count} time(s)"

launch(case)
