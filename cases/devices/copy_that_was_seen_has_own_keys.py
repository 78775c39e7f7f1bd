#!/usr/bin/env python3
"""A phone is set up from a backup of a laptop as a new device. Both stay in use, with no link between them, and each watches the other write. While the laptop is off the phone leaves, joins again and sends "ok" under its key "7". The laptop comes back and sends "ok" under its own key "7".
Right (devices.md): a new message. With `control` the phone does not leave. With `linked` the two have a link."""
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
    phone = Node(net)
    "linked" in sys.argv or net.cut("nat", [phone], [laptop])
    restore(phone, backup(laptop), b.channel)
    for i in range(3):
        for writer, reader in (phone, laptop), (laptop, phone):
            sent = writer.send(f"hello {i}", f"{writer.n}-{i}")
            assert until(lambda: reader.has(sent), 10)
    sleep(2), print("neighbours:", laptop.status()["neighbours"])
    laptop.proc.terminate(), laptop.proc.wait()
    if "control" not in sys.argv:
        phone.ok("DELETE", "")
        assert until(lambda: not phone.ok("GET", "/v1/node")["leaving"], 30)
        phone.join(b)
    theirs = until(lambda: phone.post("ok", "7")[1].get("id"), 60)
    assert phone.state(theirs, 30) == "confirmed"
    laptop.start()
    assert until(lambda: laptop.has(theirs), 30)
    sleep(2)
    status, reply = laptop.post("ok", "7")
    return status == 200 and reply["id"] != theirs, f"the laptop gets {status} {reply}; the phone has sent {theirs}"

launch(case)
