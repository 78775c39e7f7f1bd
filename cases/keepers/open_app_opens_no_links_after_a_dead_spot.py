#!/usr/bin/env python3
"""An app stays open in 100 quiet kept channels, on 128 kbit/s. It has no links. Its signal goes for 10 s, as in a lift, and comes back.
The keepers are sound and idle. A message is kept in one channel just before the signal returns.
Right (docs/waking.md: a node with over 16 kept channels awake stays with its keepers): within 30 s the phone has the message and all channels are synced,
and it has no links then. With `control` the signal stays. `spot=`, `mbit=` and `channels=` change the figures."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from shortruns import *

def case(net):
    ann, phone, paths = rooms(net, arg("channels", 100))
    ann.ok("POST", "/v1/node/sleep")
    phone.ok("POST", "/v1/node/wake"), phone.ok("POST", "/v1/node/sync?wait=30", timeout=40), sleep(5)
    thin(phone, arg("mbit", 0.128)), uplink(phone, arg("mbit", 0.128)), net.loss(arg("loss", 0)), sleep(20)
    def state():
        channels = phone.ok("GET", "/v1/channels")["channels"]
        return sum(n.get("linked", True) for c in channels for n in c["neighbours"]), sum(c["synced"] for c in channels)
    if state()[0]:
        raise RuntimeError(f"the phone had (links, synced channels) = {state()} before the fault")
    "control" in sys.argv or net.isolate("lift", phone)
    began = now()
    ann.ok("POST", "/wake")
    assert kept(ann, id := ann.send("are you there?")), "the message was not kept"
    ann.kill(), sleep(max(0, began + arg("spot", 10) - now())), net.heal("lift")
    down, up, began, came, seen = got_bytes(phone), sent_bytes(phone), now(), None, []
    while now() - began < arg("watch", 30):
        sleep(3), seen.append(state())
        came = came or phone.has(id) and round(now() - began)
    return bool(came) and seen[-1] == (0, len(paths)), (f"the message came after {came or 'over ' + str(round(now() - began))} s; the phone got {(got_bytes(phone) - down) // 1000} KB "
        f"and sent {(sent_bytes(phone) - up) // 1000} KB; (links, synced channels) every 3 s: {seen}")

launch(case, 300)
