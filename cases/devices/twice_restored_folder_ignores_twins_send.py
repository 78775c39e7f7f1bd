#!/usr/bin/env python3
"""A person sets up a phone from the laptop's backup, as a new device, and goes on using both. Each device numbers its own sends.
Later the laptop joins a channel and says "ok" under its key "1". Then the phone is restored from its own backup, joins that channel,
and answers a question with "ok" under its key "1", which no copy of the phone's folder has ever used.
With `burst` there is no second restore: the laptop has written in the channel in the minute before the phone was set up, and says
"ok" when the phone is already running and in the channel.

Right: the phone's send makes a message. It does not return the laptop's ID.
control: no second restore, and no earlier message."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    control, burst = "control" in sys.argv, "burst" in sys.argv
    def backup(n):
        net.inside(n.ns, lambda: sh(net.binary, "backup", "--dir", n.dir, n.dir + ".tar"))
    def restore(n, of):
        shutil.rmtree(n.dir, ignore_errors=True), os.mkdir(n.dir, 0o700), sh("tar", "-xf", of.dir + ".tar", "-C", n.dir)
        (n if n is of else n.new_device()).start()
    b, laptop, phone = Node(net).start().create(), Node(net).start(), Node(net)
    backup(laptop)
    if burst and not control:
        laptop.join(b), linked([b, laptop]), laptop.send("hello"), sleep(2)
    restore(phone, laptop), backup(phone), sleep(2)
    laptop.join(b), linked([b, laptop])
    if burst:
        phone.join(b), linked([b, laptop, phone]), sleep(5)
    first = laptop.send("ok", "1")
    assert until(lambda: b.has(first), 10)
    sleep(2)
    if not burst and not control:
        phone.kill(), restore(phone, phone)
    phone.join(b), chatter(b, 1, readers=[phone]), sleep(1)
    status, reply = until(lambda: (r := phone.post("ok", "1"))[0] != 429 and r, 90)
    sleep(2)
    count = sum(base64.b64decode(m["payload"]) == b"ok" for m in b.log())
    return status == 200 and count == 2, (f"the phone's send gave {status} and {'the ID of the laptop' if reply.get('id') == first else reply}, "
        f"{reply.get('state')}; B has {count} of 2 messages")

launch(case)
