#!/usr/bin/env python3
"""A host that keeps everything is stuck at a gap, since the others trimmed while it was off. A phone joins from now, reaches only that host,
saves a message, and is awake for 5 s at a time.

Right: the message reaches the host (B1; docs/retention.md: stays of about 4 s will do). With `control` the phone stays for 9 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
def case(net):
    a = Node(net).start().create(retain_seconds=2)
    host = Node(net).start().join(a)
    linked([a, host]), chatter(a, 3, readers=[host]), host.proc.terminate(), host.proc.wait()
    b = Node(net).start().join(a, retain_seconds=2)
    b.ok("POST", "/sync?wait=15", timeout=25), chatter(a, 600, readers=[b]), sleep(12)
    host.start(), linked([a, b, host]), chatter(a, 300, readers=[b], rate=100)
    phone = Node(net).start()
    net.cut("nat", [phone], [a, b]), phone.ok("POST", "/v1/node/sleep"), phone.join(host, from_now=True)
    said, states = phone.send("hello"), []
    for _ in range(8):
        phone.ok("POST", "/v1/node/wake"), states.append(phone.state(said, 9 if "control" in sys.argv else 5))
        phone.ok("POST", "/v1/node/sleep"), sleep(1)
    return host.has(said), f"the host has the message: {host.has(said)}; after each stay: {states}; the host: {host.brief()}"

launch(case)
