#!/usr/bin/env python3
"""A phone is in 200 quiet channels with keepers, and is three short messages behind in each. It wakes on a line of 128 kbit/s each way,
which loses 15% of its packets, and calls the node's Sync again and again. The keepers are healthy and idle. Nobody else is online.

Right: the phone gets the 600 messages within 90 s. The line can carry them, with all calls, in under 30 s.
Wrong: nearly every channel decides that its keepers do not answer, and dials links. Those fill the line both ways, and next to no
further message arrives. With `control` the app syncs the same channels on the same line ten at a time.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from lim import *

CHANNELS, EACH, MBIT, LOSS, LIMIT = arg("channels", 200), arg("each", 3), arg("mbit", 0.128), arg("loss", 15), arg("limit", 90)

def case(net):
    fleet, ann, phone = Fleet(net), Node(net).start(), Node(net).start()
    ticket = fleet.command("pass", "--account", "app")
    def make(i):
        path = "/v1/channels/" + ann.ok("POST", "/v1/channels", {"name": f"room {i}"})["id"]
        ann.ok("PUT", path + "/fleet", {"fleet": ticket}, timeout=60)
        phone.ok("POST", "/v1/join", {"invite": ann.ok("GET", path + "/invite")["invite"]})
        return path
    def write(path):
        ids = [ann.ok("POST", path + "/messages", os.urandom(100))["id"] for _ in range(EACH)]
        if not ann.ok("GET", f"{path}/messages/{ids[-1]}?wait=40&until=kept", timeout=50).get("kept"):
            raise RuntimeError("a message was not kept")
    paths = each(net, range(CHANNELS), make, 8)
    phone.ok("POST", "/v1/node/sync?wait=60", timeout=70), asleep(phone)
    each(net, paths, write, 32), ann.kill()

    def has():
        return sum(c["messages"] for c in phone.ok("GET", "/v1/channels")["channels"])
    net.loss(LOSS), thin(phone, MBIT), uplink(phone, MBIT)
    down, up, began, counts = got_bytes(phone), sent_bytes(phone), now(), []
    if not CONTROL:
        wake(phone)
    while has() < CHANNELS * EACH and now() - began < LIMIT:
        if CONTROL:
            behind = [c["id"] for c in phone.ok("GET", "/v1/channels")["channels"] if c["messages"] < EACH][:10]
            each(net, behind, lambda c: (phone.ok("POST", f"/v1/channels/{c}/wake"), phone.call("POST", f"/v1/channels/{c}/sync?wait=5")))
            asleep(phone)
        else:
            phone.call("POST", "/v1/node/sync?wait=10", timeout=30)
            counts.append(has())
    links = sum(n.get("linked", True) for c in phone.ok("GET", "/v1/channels")["channels"] for n in c["neighbours"])
    return has() == CHANNELS * EACH, (f"the phone has {has()} of {CHANNELS * EACH} messages after {now() - began:.0f} s, and {links} links; it has got "
        f"{(got_bytes(phone) - down) // 1000} KB and sent {(sent_bytes(phone) - up) // 1000} KB" + (f"; after each Sync it had {counts}" if counts else ""))

launch(case, 400)
