#!/usr/bin/env python3
"""A phone is set up from a backup of a laptop as a new device, is linked to it for 8 s, and is switched off. The laptop sends "ok" under its key "7", and is switched off. The phone comes back and sends "ok" under its own key "7".
Right (devices.md): a new message. With `control` the phone first runs for longer. With `online` the laptop stays on.
With `trial` the backup has first been tried out on another machine, which has left."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from backups import backup

def restore(n, tar, channel):
    shutil.rmtree(n.dir, ignore_errors=True), os.mkdir(n.dir, 0o700), sh("tar", "-xf", tar, "-C", n.dir)
    n.channel = channel
    return n.new_device().start()

def case(net):
    b, laptop = net.members(2)
    chatter(b, 3, readers=[b, laptop]), sleep(2)
    tar = backup(laptop)
    if "trial" in sys.argv:
        trial = restore(Node(net), tar, b.channel)
        sleep(5), trial.ok("DELETE", ""), until(lambda: not trial.ok("GET", "/v1/node")["leaving"], 30), trial.kill()
    phone = restore(Node(net), tar, b.channel)
    linked([b, laptop, phone]), sleep(8)
    if "control" in sys.argv:
        sleep(40)
    phone.proc.terminate(), phone.proc.wait()
    assert laptop.state(theirs := laptop.send("ok", "7"), 30) == "confirmed"
    if "online" not in sys.argv:
        laptop.proc.terminate(), laptop.proc.wait()
    phone.start()
    assert until(lambda: phone.has(theirs), 30)
    status, reply = phone.post("ok", "7")
    return status == 200 and reply["id"] != theirs, f"the phone gets {status} {reply}; the laptop has sent {theirs}"

launch(case)
