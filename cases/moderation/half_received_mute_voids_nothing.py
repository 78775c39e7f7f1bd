#!/usr/bin/env python3
"""A bot has written 60,000 posts, and Ann, who has them all, mutes it. That takes two records. The bot's node has slept meanwhile, and wakes on 2 Mbit/s.
Right (W4: the posts in the moderator's log stand; W12: a void post is to be sent again): it never calls one of them void. With `control` there are 45,000, which fit one record."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *
from bulk import count, history

def case(net):
    fleet, (ann, bot) = Fleet(net), club(net, 2)
    fleet.attach(ann)
    total = history([bot], 45000 if CONTROL else 60000, 10)
    assert until(lambda: count(ann) >= total, 30)
    sample = [m["id"] for m in bot.ok("GET", "/messages?limit=60")["messages"] if "id" in m]
    sleep(3), bot.ok("POST", "/v1/node/sleep"), ann.ok("PUT", "/members/" + bot.key, {"role": "reader"}, timeout=60)
    sh("tc", "qdisc", "add", "dev", f"v{bot.n}", *"root tbf rate 2mbit burst 8k latency 300ms".split()), bot.ok("POST", "/v1/node/wake")
    seen, end = [], now() + 20
    while now() < end:
        seen.append((now(), sum(bot.state(id) == "void" for id in sample))), sleep(0.02)
    assert bot.status()["role"] == "reader", "the mute did not arrive"
    bad = [at for at, void in seen if void]
    return not bad, f"up to {max(void for _, void in seen)} of {len(sample)} kept posts had the state void, for {bad[-1] - bad[0] if bad else 0:.1f} s; in the end {seen[-1][1]}"

launch(case, 175)
