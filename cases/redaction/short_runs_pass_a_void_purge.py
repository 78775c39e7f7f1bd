#!/usr/bin/env python3
"""A bot whose disk is slow for a moment sends 400 short posts at once, so they travel in a few large bundles. A moderator redacts them all, and the keepers erase them. The owner, who has not heard of that,
demotes the moderator while offline, so the redaction becomes void. A phone that has missed all this is then started again and again, and ended after 4 s each time. All keepers are sound.
Right (docs/visits.md: short wakes add up, even if the app was killed in between): within 20 runs it has the later message.
With `control` there are 100 posts. It needs strace."""
import sys
sys.dont_write_bytecode = True
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *

RUNS, SECONDS, OWNER = 20, 4, "5a" * 32


def sync(*nodes: Node) -> None:
    for node in nodes:
        node.ok("POST", "/sync?by=keepers&wait=20", timeout=40)


def case(net: Net) -> tuple[bool, str]:
    fleet, (owner, moderator, writer, phone) = Fleet(net), (members := [Node(net).start() for _ in range(4)])
    keep_apart(members), fleet.attach(owner.create(owner_key=OWNER))
    for member in moderator, writer, phone:
        sync(member.join(owner))
    sync(owner), owner.ok("PUT", f"/members/{moderator.key}", {"role": "moderator", "owner_key": OWNER}), sync(owner, moderator, phone)
    phone.kill()

    slow = subprocess.Popen(["strace", "-qfo", os.devnull, "-p", str(writer.proc.pid), "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=2000000"])
    sleep(2), threading.Timer(4, slow.terminate).start()
    posts = each(lambda i: writer.ok("POST", "/messages", f"spam {i}".encode()), range(100 if CONTROL else 400), 400)
    assert all(kept(writer, post["id"]) for post in posts), "the posts were not kept"
    sync(moderator, owner), owner.ok("POST", "/pause")
    moderator.ok("POST", "/redactions", {"posts": [post["post"] for post in posts]}), sync(moderator, writer), sleep(2)
    owner.ok("PUT", f"/members/{moderator.key}", {"role": "writer", "owner_key": OWNER, "keep": []})
    owner.ok("POST", "/resume"), sync(owner, writer)
    assert kept(writer, later := writer.send("a later message")), "the later message was not kept"
    for member in owner, moderator, writer:
        member.kill()

    counts = []
    for run in range(1, RUNS + 1):
        phone.start().call("POST", f"/sync?by=keepers&wait={SECONDS}")
        if phone.has(later):
            return True, f"the phone has the later message after {run} runs"
        state = phone.brief()
        counts.append(phone.status()["messages"])
        phone.proc.terminate(), phone.proc.wait(), sleep(1)
    return False, f"after {RUNS} runs of {SECONDS} s the phone lacks the later message; its log had {counts} messages: {state}"


launch(case)
