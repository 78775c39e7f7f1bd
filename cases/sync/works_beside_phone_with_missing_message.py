#!/usr/bin/env python3
"""Two phones are cut off from three other members. One writes a long message and a short one, and dies for good. The other has got only the
short one. It returns to the rest, who have talked on. Nobody gives anything up.

Right: only that phone has a message missing. The others hold nothing that depends on it, and can sync (M5, Y1). With `control` the phone got both."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
def case(net):
    nodes = net.members(5)
    author, phone, *rest = nodes
    chatter(author, 3, readers=nodes), sleep(1), net.cut("pocket", [author, phone], rest)
    if "control" not in sys.argv:
        net.rule("narrow", f"ip saddr {author.ip} ip length > 600")
    author.send(payload("question", 3000)), sleep(0.5)
    after = author.send("follow-up")
    assert until(lambda: phone.status()["parked"] or phone.has(after), 15)
    author.kill(), chatter(rest[0], 20, readers=rest, rate=5), net.heal("pocket"), linked([phone] + rest)
    until(lambda: all(n.status()["missing"] for n in rest), 90, 1)
    synced = [n.call("POST", "/sync?wait=15", timeout=30)[0] for n in rest]
    return synced == [204] * 3, f"the others' syncs gave {synced}, missing {[len(n.status()['missing']) for n in rest]}; the phone: {phone.brief()}"

launch(case)
