#!/usr/bin/env python3
"""A channel has keepers, which are down for a while. Meanwhile Bob joins through Ann, and Ann's node is backed up as soon as he has the history. Ann then writes "Lunch?", which only Bob gets.
Bob goes offline, the keepers return, and Ann is restored from the backup.
Right (docs/recovery.md: a restored node waits for every known member, and only one that joined after the backup is excepted; a backup opens like a folder that lost power):
Ann cannot send until Bob is back, so nobody reads her next message before "Lunch?". With `control` the backup is made 15 s after the join."""
import sys
sys.dont_write_bytecode = True
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *
from backups import backup, restore


def case(net: Net) -> tuple[bool, str]:
    fleet, ann, bob = Fleet(net), Node(net).start().create(), Node(net).start()
    fleet.attach(ann)
    assert kept(ann, ann.send("hello")), "the first message was not kept"
    sleep(12)
    for keeper in fleet.keepers:
        keeper.kill()
    sleep(8), bob.join(ann)
    assert until(lambda: bob.ids(), 40, 0.02), "Bob did not join"
    sleep(15 * CONTROL)
    tar, first = backup(ann), ann.send("Lunch?")
    assert until(lambda: bob.has(first), 20) and ann.state(first, wait=30) == "confirmed", "the question was not confirmed"
    ann.kill(), bob.kill()
    for keeper in fleet.keepers:
        fleet.start(keeper)
    restore(ann, tar, ann.channel)
    second = until(lambda: ann.post("At noon", "noon")[1].get("id"), 70)
    bob.start()
    second = second or until(lambda: ann.post("At noon", "noon")[1].get("id"), 60)
    assert second and kept(ann, second), "Ann could not send"
    reader = Node(net).start().join(ann)
    assert until(lambda: reader.has(first) and reader.has(second), 60), "the messages did not spread"
    logs = [[m for m in n.log() if m["id"] in (first, second)] for n in (ann, reader)]
    swapped = [log[0]["id"] == second and not log[1].get("late") for log in logs]
    return not any(swapped), f"{sum(swapped)} of 2 logs have \"At noon\" before \"Lunch?\", with no mark"


launch(case, 300)
