#!/usr/bin/env python3
"""A phone is restored from a backup, and gets back three messages that it had sent since. The keepers have kept them. One keeper is down, and the other member sleeps.
The phone's app runs for five seconds at a time and is then ended. It gives up the wait for the absent ones, and sends a new message.
Right (docs/recovery.md: a message that comes back is saved until it is confirmed again; docs/promises.md: two keepers confirm; docs/waking.md: short runs get their confirmations):
after twelve runs all four messages are confirmed. With `control` all three keepers are up."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *
from fleet import *


def case(net):
    fleet, (ann, phone) = Fleet(net), net.members(2)
    fleet.attach(ann), kept(ann, ann.send("welcome")), phone.ok("POST", "/sync?by=keepers", timeout=40)
    tar = backup(phone)
    ids = [phone.send(f"line {i}") for i in range(3)]
    assert kept(phone, ids[-1]), "the messages were not kept"
    phone.kill(), ann.ok("POST", "/v1/node/sleep"), "control" in sys.argv or fleet.keepers[0].kill()
    restore(phone, tar, ann.channel)
    assert until(lambda: phone.has(ids[-1]), 5), "the messages did not come back"
    phone.ok("POST", "/give-up"), ids.append(phone.send("I am back"))
    for _ in range(12):
        phone.ok("POST", "/v1/node/sleep"), sleep(0.5), phone.kill(), phone.start(), phone.call("POST", "/sync?wait=4"), phone.call("GET", f"/messages/{ids[0]}?wait=5&until=kept")
    states = [s["state"] + " and kept" * s["kept"] for s in phone.ok("POST", "/states", {"ids": ids})["states"]]
    return all(s.startswith("confirmed") for s in states), f"after twelve runs the three that came back and the new one are {states}, and the phone owes {phone.status().get('owed', 0)}"


launch(case)
