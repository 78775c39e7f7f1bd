#!/usr/bin/env python3
"""Four phones join an owned channel through its keepers while Ann, the moderator, sleeps. One writes, and she has its key from the notification.
She wakes and makes it a reader. She syncs, does the same to the other three, and syncs again.
Right (docs/abuse.md): after their next sync all four are readers, and their sends are refused. With `control` all have written, and she syncs first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann, control = Fleet(net), Node(net).start().create(owner_key="11" * 32), "control" in sys.argv
    fleet.attach(ann), kept(ann, ann.send("welcome"))
    invite = ann.invite()
    ann.ok("POST", "/v1/node/sleep")
    phones = [Node(net).start() for _ in range(4)]
    for p in phones:
        p.join(invite).ok("POST", "/sync?by=keepers"), (control or p is phones[0]) and kept(p, p.send("rude")), p.ok("POST", "/v1/node/sleep")
    net.isolate("radio", ann), net.spawn(lambda: (sleep(0.3), net.heal("radio")))
    ann.ok("POST", "/v1/node/wake"), control and ann.ok("POST", "/sync?by=keepers")
    for p in phones:
        ann.ok("PUT", f"/members/{p.key}", {"role": "reader"}), ann.ok("POST", "/sync?by=keepers")
    for p in phones:
        p.ok("POST", "/v1/node/wake"), p.ok("POST", "/sync?by=keepers")
    got = [(p.status()["role"], p.post("ruder")[0]) for p in phones]
    return set(got) == {("reader", 403)}, f"their roles, and what their sends got: {got}"

launch(case)
