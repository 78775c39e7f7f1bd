#!/usr/bin/env python3
"""A spammer floods an owned channel of six, on the far side of a partition from the moderator who bans it. Nodes are killed meanwhile.
Right: 2 s after a member has heard of the ban, it has no link to the spammer and its log takes in no spam that was written later.
All then show exactly the posts that the moderator had seen, and are up to date."""
import os, sys, threading
sys.dont_write_bytecode = True
from rig import *

def case(net):
    mod, near, *far, spammer = nodes = [Node(net).start() for _ in range(6)]
    honest = nodes[:-1]
    mod.create(owner_key="5a" * 32)
    for n in nodes[1:]:
        n.join(mod)
    linked(nodes)
    written, over = {}, threading.Event()

    def flood():
        while not over.wait(0.01):
            began = now()
            status, reply = spammer.post(payload("spam", 1000))
            if status == 200:
                written[reply["id"]] = began

    net.spawn(flood)
    sleep(3)
    net.cut("split", [mod, near], [*far, spammer])
    sleep(2)
    seen = set(mod.ids())
    mod.ok("PUT", f"/members/{spammer.key}", {"role": "none", "keep": []})
    for n in mod, far[0]:
        n.kill(), n.start()
    sleep(3)
    net.cut("deaf", honest, [spammer], one_way=True)  # so that it does not stop by itself
    net.heal("split")
    heard = {}

    def all_have_heard():
        for n in honest:
            if n not in heard and spammer.key not in str(n.ok("GET", "/members")):
                heard[n] = now()
        return len(heard) == len(honest)

    assert until(all_have_heard, 90, 0.02)
    sleep(2)
    linking = sum(spammer.key in str(n.status()["neighbours"]) for n in honest)
    far[1].kill(), far[1].start()
    net.heal("deaf")
    sleep(8)
    over.set()
    synced = all(n.call("POST", "/sync?wait=15")[0] == 204 for n in honest)
    logs = [[m for m in n.log() if "id" in m] for n in honest]
    void = min(sum("void" in m for m in log) for log in logs)
    assert seen and void and max(written.values()) > max(heard.values()) + 1
    later = sum(written[m["id"]] > max(heard.values()) for log in logs for m in log)
    exact = all({m["id"] for m in log if "void" not in m} == seen for log in logs)
    return synced and exact and not later and not linking, f"{len(seen)} stand and {void} are void; exact: {exact}; {later} later ones got in; {linking} links; synced: {synced}"

launch(case)
