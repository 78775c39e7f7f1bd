#!/usr/bin/env python3
"""A laptop and a phone share a key. The phone is restored from a backup, recovers, and sends again. Later, while it sleeps, the laptop writes 300 messages, which the keepers keep.
The phone wakes, syncs and sleeps.
Right (docs/devices.md: the outbox belongs to one device; docs/visits.md: a kept message is confirmed): the phone's outbox is empty, it owes nothing, and it calls none of the laptop's
messages only saved. With `control` the phone is restarted and not restored."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *
from fleet import *


def case(net):
    fleet, ann, key = Fleet(net), Node(net).start().create(), net.folder + "/user.pem"
    fleet.attach(ann), kept(ann, ann.send("welcome")), sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key), os.chmod(key, 0o600)
    laptop, phone = [Node(net, "--key-file", key).start().join(ann) for _ in range(2)]
    [p.ok("POST", "/sync?by=keepers") for p in (laptop, phone)]
    tar = backup(phone)
    phone.kill(), phone.start() if "control" in sys.argv else restore(phone, tar, ann.channel)
    assert until(lambda: not phone.status()["recovering"], 90) and kept(phone, phone.send("I am back")), "the phone did not recover"
    sleep(10), phone.ok("POST", "/v1/node/sleep")
    ids = [laptop.send(f"line {i}") for i in range(300)]
    assert kept(laptop, ids[-1]), "the laptop's messages were not kept"
    phone.ok("POST", "/v1/node/wake"), phone.ok("POST", "/sync?by=keepers"), phone.ok("POST", "/v1/node/sleep")
    saved = sum(s["state"] == "saved" for s in phone.ok("POST", "/states", {"ids": ids})["states"])
    listed, owed = len(phone.ok("GET", "/outbox?limit=1000")["messages"]), phone.status().get("owed", 0)
    return not (saved or listed or owed), f"of the laptop's 300 kept messages the phone calls {saved} only saved, lists {listed} in its outbox, and owes {owed}"


launch(case)
