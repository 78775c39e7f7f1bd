#!/usr/bin/env python3
"""Twenty members of a channel with keepers each write 3,000 short messages while they are offline. Then all wake at once, at 10% loss,
and stay awake. One more member only reads. Nothing else is written. All processes share four cores.

Right: every member has all 60,000 messages within 150 s. Release aa13b6f9 needs 90 to 120 s.
Wrong: members get a part, and then next to nothing for minutes, also after every message is confirmed.
With `control` they write the same messages while they are awake, at 1,000 a second in all.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from lim import *
from bulk import talk

AUTHORS, EACH, LOSS, LIMIT, CORES = arg("authors", 20), arg("each", 3000), arg("loss", 10), arg("limit", 150), arg("cores", 4)

def case(net):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORES])
    fleet, founder = Fleet(net), Node(net).start().create()
    fleet.attach(founder), kept(founder, founder.send("hello"))
    invite, phones = founder.invite(), [Node(net) for _ in range(AUTHORS + 1)]
    def join(phone):
        phone.start().join(invite).ok("POST", "/sync?by=keepers&wait=60", timeout=70)
        asleep(phone)
    each(net, phones, join, 4), founder.kill()
    if not CONTROL:
        each(net, phones[1:], lambda author: bulk(author, EACH, 100, conns=4), 8)

    net.loss(LOSS)
    total, began, confirmed, gained = AUTHORS * EACH + 1, now(), None, {}
    for phone in phones:
        wake(phone)
    if CONTROL:
        for thread in talk(phones[1:], 1000, AUTHORS * EACH / 1000):
            thread.join()
    while True:
        statuses = each(net, phones, lambda phone: phone.ok("GET", "", timeout=90), len(phones))
        counts, outboxes, at = sorted(s["messages"] for s in statuses), sum(s["outbox"] for s in statuses), now() - began
        confirmed = confirmed or not outboxes and at
        for phone, s in zip(phones, statuses):
            if gained.get(phone, (0, 0))[0] != s["messages"]:
                gained[phone] = s["messages"], at
        idle = max([at - since for has, since in gained.values() if has < total] or [0])
        line = (f"after {at:.0f} s the members have {counts[0]} / {counts[len(counts) // 2]} / {counts[-1]} of {total} messages (least / median / most), "
                + (f"all were confirmed after {confirmed:.0f} s" if confirmed else f"{outboxes} are unconfirmed")
                + f", and the longest that one has now gone without a message is {idle:.0f} s")
        if counts[0] == total or at >= LIMIT:
            return counts[0] == total, line
        if "trace" in ARGS:
            say(line, "; missing", sum(len(s["missing"]) for s in statuses))
        sleep(5)

launch(case, LIMIT + 200)
