#!/usr/bin/env python3
"""A leaver must hand on the addresses of members that know only it, also if its history has expired.

A host with an age limit invites two phones, with no introducer. They are awake in turn, so each has met only the host. The host's messages
expire, and it leaves while both sleep. Its node stays online. Both phones wake, and one sends.

Right: the other gets the message.
Wrong: the host has deleted its roll at once, and the two phones are apart for good.

usage: empty_leaver_keeps_channel_connected.py SKEIN [control]     control gives the host no age limit
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host = Node(net).start().create(**({} if "control" in sys.argv else {"retain_seconds": 3}))
    invite = host.invite()
    a = Node(net).start().join(invite)
    linked([host, a]), chatter(host, 1, readers=[a, host]), sleep(1)
    a.ok("POST", "/v1/node/sleep")
    b = Node(net).start().join(invite)
    linked([host, b]), sleep(12)
    b.ok("POST", "/v1/node/sleep"), sleep(5)
    host.ok("DELETE", "")
    a.ok("POST", "/v1/node/wake"), sleep(3), b.ok("POST", "/v1/node/wake")
    id = a.send("is anybody there?")
    return bool(until(lambda: b.has(id), 100, 1)), f"the author: {a.brief()}; the reader: {b.brief()}"

launch(case)
