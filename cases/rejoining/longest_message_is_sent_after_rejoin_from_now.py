#!/usr/bin/env python3
"""Seventy members answer at once, so Bob's log ends in seventy heads. He leaves, joins again from now, gets one new message, and sends one of 64 KiB that mentions 32 of them.
Right (docs/limits.md: a payload may have 64 KiB): the send returns, with an ID or an error, and the node goes on answering. With `control` his message has 60 KB."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from bulk import *


def case(net):
    ann, bob = net.members(2)
    chatter(ann, 1, readers=[bob])
    writers = []
    for _ in range(70):
        writers.append(w := Node(net).start().join(ann))
        assert until(lambda: count(w), 30), "a member did not get the question"
        w.ok("POST", "/v1/node/sleep"), w.send("me too"), w.kill()
    for w in writers:
        total = count(bob)
        w.start()
        assert until(lambda: count(bob) > total and count(ann) > total, 30), "an answer did not arrive"
        w.ok("DELETE", "?discard=true"), w.kill()
    bob.ok("DELETE", "")
    assert until(lambda: not bob.ok("GET", "/v1/node").get("leaving"), 60), "Bob did not leave"
    bob.join(ann, from_now=True), bob.ok("POST", "/sync?wait=60", timeout=70)
    news = ann.send("news")
    assert until(lambda: bob.has(news) and not bob.status()["recovering"], 60), "Bob did not get the news"
    before = du(bob.dir), figures(bob.proc.pid)
    status, reply = bob.call("POST", "/messages?mentions=" + ",".join(w.key for w in writers[:32]), b"x" * (60_000 if "control" in sys.argv else 65_536), timeout=10)
    grown, after = du(bob.dir) - before[0], figures(bob.proc.pid)
    return status != 0, (f"the send got {status} {reply.get('error', '')}, and a list of messages {bob.call('GET', '/messages?limit=1', timeout=5)[0]}; "
        f"meanwhile the node used {after['cpu'] - before[1]['cpu']:.0f} s of CPU, and grew by {grown >> 20} MB on disk and {after['rss'] - before[1]['rss']} MB in memory")


launch(case, 400)
