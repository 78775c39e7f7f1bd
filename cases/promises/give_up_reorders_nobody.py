#!/usr/bin/env python3
"""As give_up_after_a_time, with default settings, but the author is only cut off, and returns 90 s after the member that gave its question up has written a reply to the follow-up.
Until then the others see the same packets in both cases.
Right: the member has the follow-up once it has given up. The others, who did nothing, get question, follow-up and reply in that order, with no mark and no gap."""
import os, sys
sys.dont_write_bytecode = True
from rig import *

def case(net):
    author, member, *others = net.members(4)
    chatter(author, 3, readers=[member, *others]), sleep(1)
    net.rule("narrow", f"ip saddr {author.ip} ip length > 600")
    question = author.send(payload("question", 3000))
    sleep(0.5)
    after = author.send("follow-up")
    if not until(lambda: member.status()["parked"], 15):
        raise RuntimeError("the short message was not parked")
    net.isolate("away", author), net.heal("narrow")
    if not until(lambda: member.status()["missing"], 90, 0.5):
        raise RuntimeError("nothing was reported missing")
    member.ok("POST", "/give-up")
    released = bool(until(lambda: member.has(after), 5))
    names = {question: "question", after: "follow-up", member.send("a reply to the follow-up"): "reply"}
    sleep(90), net.heal("away")
    until(lambda: all(n.has(id) for n in others for id in names), 90, 1)
    logs = [[names[m["id"]] + " (late)" * bool(m.get("late")) for m in n.log() if m["id"] in names] for n in others]
    gaps = [n.status()["skipped"] for n in others]
    return released and logs == [list(names.values())] * 2 and not any(gaps), f"GiveUp released the follow-up: {released}; the others have {logs}, and {gaps} gaps"

launch(case, 330)
