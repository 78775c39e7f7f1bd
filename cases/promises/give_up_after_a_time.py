#!/usr/bin/env python3
"""Five members. An author's long message is lost, its next one arrives, and the author goes for good. One member gives the lost message up, and then writes.
Of the others, one has default settings, and two have asked to give up after 30 s. One of those runs for only 9 s at a time.

Right: the first still waits, as it must (docs/limits.md), and shows it: it names the ID as missing, lists both messages as blocked, and skips nothing.
The other two wait their time, report the gap, and then get both messages in order and unmarked."""
import os, sys
sys.dont_write_bytecode = True
from rig import *

def case(net):
    author, writer, patient, server, phone = nodes = net.members(5)
    [n.join(author, give_up_after_seconds=30) for n in (server, phone)]
    chatter(author, 3, readers=nodes), sleep(1)
    net.rule("narrow", f"ip saddr {author.ip} ip length > 600")
    question, _, follow_up = author.send(payload("question", 3000)), sleep(0.5), author.send("follow-up")
    if not until(lambda: all(n.status()["parked"] for n in nodes[1:]), 15):
        raise RuntimeError("the short message was not parked")
    author.kill()
    if not until(lambda: all(n.status()["missing"] == [question] for n in nodes[1:]), 90, 0.2):
        raise RuntimeError("the question was not reported missing")
    writer.ok("POST", "/give-up"), sleep(1)
    lunch, early, runs = writer.send("lunch, anybody?"), False, 0
    while not phone.has(lunch) and runs < 6:
        phone.kill(), sleep(6), phone.start(), sleep(9)
        runs += 1
        early = early or runs == 1 and bool(phone.status()["skipped"] or server.status()["skipped"])
    def passed(n):
        return n.status()["gaps"] == [question] and [(m["id"], bool(m.get("late"))) for m in n.log()[-2:]] == [(follow_up, False), (lunch, False)]
    s, blocked = patient.status(), [m["id"] for m in patient.ok("GET", "/blocked")["messages"]]
    waits = s["missing"] == [question] and not s["synced"] and not s["skipped"] and blocked == [follow_up, lunch] and not patient.has(lunch)
    return waits and passed(server) and passed(phone) and not early and runs <= 3, (
        f"the member with default settings waits visibly: {waits}; the others passed the gap: {passed(server)} and {passed(phone)}, in run {runs}; too early: {early}")

launch(case)
