#!/usr/bin/env python3
"""A phone is set up from a laptop's backup while the laptop is off, and is backed up itself. B goes offline, and the laptop is started again.
The phone sends under a key, and the laptop confirms it and is switched off. B is back, and the phone is restored from its backup and retries.
Right: one post, its text once, and both IDs in every log. With `control` B is still online when the laptop is started again."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    backup = lambda n: net.inside(n.ns, lambda: sh(net.binary, "backup", "--dir", n.dir, n.dir + ".tar"))
    def restore(of):
        shutil.rmtree(phone.dir, ignore_errors=True), os.mkdir(phone.dir, 0o700), sh("tar", "-xf", of.dir + ".tar", "-C", phone.dir), phone.start()
    (b, laptop), phone, seen = net.members(2), Node(net), "control" in sys.argv
    chatter(laptop, 1, readers=[b]), sleep(2), backup(laptop), laptop.kill()
    phone.channel = b.channel
    restore(laptop)
    assert until(lambda: not phone.status()["recovering"], 70)
    backup(phone), seen or b.kill()
    laptop.start(), phone.join(laptop.invite()), linked([laptop, phone] + [b] * seen), sleep(3), seen and b.kill()
    first = phone.send("pay 100", "order-1")
    assert phone.state(first, 30) == "confirmed"
    laptop.kill(), phone.kill(), b.start(), restore(phone)
    retry = lambda: phone.post("pay 100", "order-1")[1].get("id")
    until(retry, 55), laptop.start()
    assert until(lambda: b.has(first), 60) and (second := until(retry, 60)) and until(lambda: b.has(second), 20)
    return posted_once([b, laptop, phone], "pay 100", first, second)

launch(case)
