#!/usr/bin/env python3
"""SKEIN FIRST_RELEASE. Two of four members upgrade first, and write ten messages. On the old side the channel is busy, and a member with a
byte limit reads all of it and trims. Then that side upgrades. Nothing is lost anywhere.
Right: the member gets the ten new messages unmarked. With `control` it has no limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    a, b, keeper = net.members(3)
    phone = Node(net).start().join(keeper, **({} if "control" in sys.argv else {"retain_bytes": 300000}))
    linked(nodes := [a, b, keeper, phone])
    for n in nodes:
        chatter(n, 3, readers=nodes)
    def upgrade(*some):
        for n in some:
            n.proc.terminate(), n.proc.wait(), n.start()
    net.binary = new
    upgrade(a, b), sleep(2)
    ids = [(a, b)[i % 2].send(f"new {i}") + (sleep(0.3) or "") for i in range(10)]
    [t.join() for t in [net.spawn(lambda: [keeper.send("busy") for _ in range(2000)]) for _ in range(4)]]
    sleep(12), upgrade(keeper, phone)
    assert until(lambda: phone.has(ids[-1]), 60, 1)
    late = sum(bool(m.get("late")) for m in phone.log() if m["id"] in ids)
    return not late, f"{late} of 10 new messages are marked late; {phone.brief()}"

launch(case)
