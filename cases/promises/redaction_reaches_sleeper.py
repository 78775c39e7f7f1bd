#!/usr/bin/env python3
"""A post is redacted in a busy owned channel, while one member is down and another cut off. The moderator is killed at once.
Right: every member's files hold the payload before, and none afterwards, nor a later newcomer's. All read the post as erased."""
import glob, os, sys
sys.dont_write_bytecode = True
from rig import *
from sealed import stored

TEXT = "a payload that must leave every disk"

def holders(nodes):
    files = lambda n: filter(os.path.isfile, glob.glob(n.dir + "/**", recursive=True))
    return sum(any(TEXT.encode() in stored(path) for path in files(n)) for n in nodes)

def case(net):
    mod, author, down, cut_off, other = nodes = [Node(net).start() for _ in range(5)]
    mod.create(owner_key="5a" * 32)
    for n in nodes[1:]:
        n.join(mod)
    linked(nodes)
    chatter(other, 100)
    sent = author.post(payload(TEXT, 200), key="k")[1]
    chatter(author, 100, readers=nodes)
    assert holders(nodes) == len(nodes)
    down.kill(), net.isolate("cut", cut_off)
    mod.ok("POST", "/redactions", {"posts": [sent["post"]]})
    mod.kill(), mod.start(), down.start(), net.heal("cut")
    nodes.append(Node(net).start().join(other))
    erased = lambda: sum(n.ok("GET", f"/messages/{sent['id']}").get("erased", False) for n in nodes)
    until(lambda: erased() == len(nodes), 90)
    sleep(2)
    marked = erased()
    for n in nodes:
        n.kill()
    left = holders(nodes)
    return marked == len(nodes) and not left, f"{marked} of {len(nodes)} read it as erased, and {left} still store it"

launch(case)
