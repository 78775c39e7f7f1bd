#!/usr/bin/env python3
"""SKEIN FOURTH_RELEASE. Under that release a phone is set up from a laptop's backup, and the two run together, so each has keys of its own.
All upgrade, and nobody calls `new-device`. Each device says "ok" under its key "1".
Right: both messages are posted. With `control` the phone is made a new device at the upgrade."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    (b, laptop), phone = net.members(2), Node(net)
    net.inside(laptop.ns, lambda: sh(net.binary, "backup", "--dir", laptop.dir, laptop.dir + ".tar"))
    os.mkdir(phone.dir, 0o700), sh("tar", "-xf", laptop.dir + ".tar", "-C", phone.dir)
    phone.start().join(b), linked(nodes := [b, laptop, phone])
    assert until(lambda: not phone.status()["recovering"], 70)
    for n in laptop, phone:
        assert n.state(n.send("hello", f"hello from {n.n}"), 30) == "confirmed"
    sleep(2)
    net.binary = new
    for n in nodes:
        n.proc.terminate(), n.proc.wait(), n is phone and "control" in sys.argv and n.new_device(), n.start()
    theirs = laptop.send("ok", "1")
    assert until(lambda: phone.has(theirs), 40)
    own = phone.send("ok", "1")
    assert until(lambda: b.has(own), 40)
    count = sum(base64.b64decode(m["payload"]) == b"ok" for m in b.log())
    return count == 2, f"the phone gets {'the ID of the laptop' if own == theirs else 'a new ID'}; B has the text {count} of 2 times"

launch(case)
