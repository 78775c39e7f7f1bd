#!/usr/bin/env python3
"""A moderator redacts one post, and the keepers erase it. The owner, who has not heard of that, demotes the moderator while offline, so the redaction becomes void.
A phone that has missed all this is then started again and again, and ended after 4 s each time, as apps in the background are. All keepers are sound.
Right (docs/visits.md: short wakes add up, even if the app was killed in between; docs/abuse.md: newcomers may get erased copies): within 12 runs it has the later message.
With `control` nobody is demoted."""
import sys
sys.dont_write_bytecode = True
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *

RUNS, SECONDS, OWNER = 12, 4, "5a" * 32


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

    post = writer.post("a rude post")[1]
    assert kept(writer, post["id"]), "the post was not kept"
    sync(moderator, owner), owner.ok("POST", "/pause")
    moderator.ok("POST", "/redactions", {"posts": [post["post"]]}), sync(moderator, writer), sleep(2)
    if not CONTROL:
        owner.ok("PUT", f"/members/{moderator.key}", {"role": "writer", "owner_key": OWNER, "keep": []})
    owner.ok("POST", "/resume"), sync(owner, writer)
    assert kept(writer, later := writer.send("a later message")), "the later message was not kept"
    for member in owner, moderator, writer:
        member.kill()

    for run in range(1, RUNS + 1):
        phone.start().call("POST", f"/sync?by=keepers&wait={SECONDS}")
        if phone.has(later):
            return True, f"the phone has the later message after {run} runs"
        state = phone.brief()
        phone.proc.terminate(), phone.proc.wait(), sleep(1)
    return False, f"after {RUNS} runs of {SECONDS} s the phone lacks the later message: {state}"


launch(case)
