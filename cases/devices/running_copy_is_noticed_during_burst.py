#!/usr/bin/env python3
"""A laptop has just sent something. A phone is set up from its backup as a new device, and both stay in use, linked. The phone watches the laptop send twice, and then sends the second text under the same key.
Right (devices.md): that posts a new message. With `control` the laptop had sent nothing before the phone started.
With `apart` the two devices cannot reach each other directly."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    b, laptop = net.members(2)
    chatter(b if "control" in sys.argv else laptop, 1, readers=[b, laptop]), sleep(2)
    phone = Node(net)
    "apart" in sys.argv and net.cut("nat", [phone], [laptop])
    net.inside(laptop.ns, lambda: sh(net.binary, "backup", "--dir", laptop.dir, laptop.dir + ".tar"))
    os.mkdir(phone.dir, 0o700), sh("tar", "-xf", laptop.dir + ".tar", "-C", phone.dir)
    phone.new_device().start().channel = b.channel
    for key in "12":
        sleep(1)
        theirs = laptop.send("ok", key)
        assert until(lambda: phone.has(theirs), 10)
    status, reply = phone.post("ok", "2")
    return status == 200 and reply["id"] != theirs, f"the phone, with {len(phone.status()['neighbours'])} neighbours, gets {status} {reply}; the laptop's is {theirs}"

launch(case)
