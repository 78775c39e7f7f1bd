#!/usr/bin/env python3
"""A bot with a disk budget of 6 MB writes 240 messages of 1,000 bytes into each of 12 channels. All are confirmed. The logs take about 3.4 MB.
Right (`go doc` SetDiskBudget: "bounds what all channels take on disk together, to about bytes"): once all is quiet the folder is within
about the budget (here: a quarter over), and history that takes little more than half of the budget is not deleted.
With `control` the other member writes the same messages."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

BUDGET, CHANNELS, COUNT = 6_000_000, 12, 240

def case(net):
    bot, other = Node(net).start(), Node(net).start()
    bot.ok("PUT", "/v1/node/disk-budget", {"bytes": BUDGET})
    channels = []
    for c in range(CHANNELS):
        channels.append(bot.create().channel), other.join(bot), linked([bot, other])
    author, reader = (other, bot) if "control" in sys.argv else (bot, other)
    for c in channels:
        bot.channel = other.channel = c
        chatter(author, COUNT, 1000, [reader], rate=200)
        if not until(lambda: not author.status()["outbox"], 20):
            raise RuntimeError("not confirmed")
    sleep(30)
    size = lambda *patterns: sum(os.path.getsize(f) for p in patterns for f in glob.glob(f"{bot.dir}/log/*/{p}"))
    trimmed = sum(c["trimmed"] for c in bot.ok("GET", "/v1/channels")["channels"])
    return size("*") <= BUDGET * 1.25 and not trimmed, (f"with a budget of {BUDGET} the channels take {size('*')} bytes: logs {size('*.log', '*.idx')}, "
        f"empty outboxes {size('outbox', 'spare')}; {trimmed} of {CHANNELS * COUNT} messages were deleted")

launch(case)
