#!/usr/bin/env python3
"""Two members keep 100 KB, and a third keeps everything. After 19,000 messages, one of the two answers 200 old messages that it has had, from 8 threads.

Right: nothing was kept out of any log, so Status.Unverified stays empty. It holds only 256 IDs, and is the only report of a copied folder's skipped message.
Wrong: it fills with old messages, also at the member that answered nothing.

usage: answers_are_not_listed_as_unverified.py SKEIN [control]     control: the messages answer nothing
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    keeper = Node(net).start().create()
    bot, bystander = (Node(net).start().join(keeper, retain_bytes=100_000) for _ in range(2))
    linked([keeper, bot, bystander])
    [t.join() for t in [net.spawn(chatter, keeper, 3200, 20, (), 110) for _ in range(6)]]
    bot.ok("POST", "/sync?wait=30", timeout=40), sleep(3)
    old = keeper.ids()[1000:1200]
    def answer(ids):
        for id in ids:
            bot.ok("POST", "/messages" + ("" if "control" in sys.argv else f"?answers={id}"), b"answer")
    [t.join() for t in [net.spawn(answer, old[i::8]) for i in range(8)]]
    sleep(3)
    listed = [len(n.status()["unverified"]) for n in (bot, bystander)]
    return not any(listed), f"Unverified lists {listed[0]} messages at the member that answered, and {listed[1]} at the other"

launch(case)
