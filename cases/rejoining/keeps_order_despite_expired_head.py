#!/usr/bin/env python3
"""No fault: phones that are online at different times. A keeps its history for 5 s. While N sleeps, A sends "pay Bob 10", which the keeper K
confirms. It expires at A, and A leaves. Later K sleeps and N is awake. A joins again and sends "cancel that payment". Then K wakes.

Right: N, which keeps everything and has given nothing up, does not get the second message before the first (B3, O1). Nobody calls GiveUp.
control: A does not leave."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    k, n, a = net.members(3)
    nap, wake = (lambda m: m.ok("POST", "/v1/node/sleep")), lambda m: m.ok("POST", "/v1/node/wake")
    invite = n.invite()
    a.join(invite, retain_seconds=5), chatter(k, 3, readers=[k, n, a]), nap(n)
    first = a.send("pay Bob 10")
    if not until(lambda: k.has(first) and not a.status()["outbox"] and not a.ids(), 60):
        raise RuntimeError("the message did not expire")
    if "control" not in sys.argv:
        a.ok("DELETE", "")
        if not until(lambda: not a.ok("GET", "/v1/node")["leaving"], 20):
            raise RuntimeError("A did not leave")
    nap(k), wake(n), a.join(invite, retain_seconds=5)
    second = until(lambda: a.post("cancel that payment", "key")[1].get("id"), 70)
    second and until(lambda: n.has(second), 5)
    wake(k)
    second = until(lambda: a.post("cancel that payment", "key")[1].get("id"), 60)
    if not until(lambda: n.has(first) and n.has(second), 60):
        raise RuntimeError("N lacks a message: " + n.brief())
    log = [m for m in n.log() if m["id"] in (first, second)]
    return log[0]["id"] == first, (f"N's log: {[(base64.b64decode(m['payload']).decode(), m['id'][:6], 'late' * bool(m.get('late'))) for m in log]}; "
                                   f"skipped at N {n.status()['skipped']}, at A {a.status()['skipped']}")

launch(case)
