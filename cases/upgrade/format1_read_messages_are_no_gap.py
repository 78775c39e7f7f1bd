#!/usr/bin/env python3
"""usage: format1_read_messages_are_no_gap.py SKEIN FIRST [control], where FIRST is the release cbd3bc4.
Under that release a member that keeps 300 kB sends a burst while the other is down, and its app reads every message. Some stay in its outbox, stranded. Then both members are upgraded.
Right (a gap is what the member may not get): the member reports no gap for a message that its app has read.
With `control` it has no limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    control, sent, read, stop = "control" in sys.argv, [], set(), []
    other = Node(net).start().create()
    chatter(other, 50)
    author = Node(net).start().join(other, **({} if control else {"retain_bytes": 300000}))
    linked([author, other]), sleep(2)
    def follow(after=""):
        while not stop:
            reply = author.call("GET", "/messages?limit=1000" + (after and "&after=" + after))[1]
            after = reply.get("start", after)
            for m in reply.get("messages", []):
                read.add(m["id"])
                after = m["position"]
            sleep(0.02)
    def write(part):
        for i in range(700):
            sent.append(author.send(payload(f"{part}-{i}", 1500), f"{part}-{i}"))
    net.spawn(follow), other.kill(), [t.join() for t in [net.spawn(write, part) for part in "wxyz"]]
    control or until(lambda: not author.has(sent[0]), 30, 1)
    other.start(), author.join(other)
    until(lambda: (s := author.status())["outbox"] == s["stranded"], 45), sleep(1), stop.append(1)
    if set(sent) - read or not control and not author.status()["stranded"]:
        raise RuntimeError("the app did not read all, or nothing is stranded: " + author.brief())
    before = author.brief()
    author.kill(), other.kill()
    net.binary = new
    author.start(), other.start(), sleep(15)
    false = set(author.status()["gaps"]) & read
    return not false, f"{len(false)} gaps name messages that the app has read; before: {before}; after: {author.brief()}"

launch(case)
