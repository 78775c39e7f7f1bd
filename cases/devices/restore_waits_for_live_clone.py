#!/usr/bin/env python3
"""A phone is set up from a laptop's backup, as a new device, while the laptop is off. Later both run together for a while. B is away at that time.
The laptop sends under a key, and the phone confirms it. The phone is switched off, B is back, and the laptop is restored from its backup and retries.
With `phone` B has seen the two together. The phone sends, the laptop confirms, and the phone is restored from a backup of its first day.

Right: a new device is a member of its own, and is waited for (devices.md), so the retry returns the first ID.
control: the backup is made after the two have run together."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    def backup(n):
        net.inside(n.ns, lambda: sh(net.binary, "backup", "--dir", n.dir, n.dir + ".tar"))
    def restore(n, of):
        shutil.rmtree(n.dir, ignore_errors=True), os.mkdir(n.dir, 0o700), sh("tar", "-xf", of.dir + ".tar", "-C", n.dir)
        (n if n is of else n.new_device()).start()
    (b, laptop), phone, seen = net.members(2), Node(net), "phone" in sys.argv
    chatter(laptop, 1, readers=[b]), sleep(2), backup(laptop), laptop.kill()
    phone.channel = b.channel
    restore(phone, laptop)
    assert until(lambda: not phone.status()["recovering"], 70)
    chatter(phone, 1, readers=[b]), sleep(1), backup(phone)
    seen or b.kill()
    laptop.start()
    if not seen:
        phone.join(laptop.invite())
    linked([laptop, phone] + [b] * seen), sleep(3)
    if seen:
        b.kill()
    author, holder = (phone, laptop) if seen else (laptop, phone)
    if "control" in sys.argv:
        backup(author)
    first = author.send("pay 100", "order-1")
    if author.state(first, 30) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    holder.kill(), author.kill(), b.start(), restore(author, author)
    retry = lambda: author.post("pay 100", "order-1")[1].get("id")
    early = until(retry, 55)
    holder.start()
    if not until(lambda: b.has(first), 60) or not (second := until(retry, 60)) or not until(lambda: b.has(second), 20):
        raise RuntimeError("the messages did not spread")
    return first == second, f"the retry was {'accepted' if early else 'refused'} while the other device was off; B has the message {len({first, second})} time(s)"

launch(case)
