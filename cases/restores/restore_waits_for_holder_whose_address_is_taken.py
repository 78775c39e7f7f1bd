#!/usr/bin/env python3
"""Ann is backed up. While Cy is off, she writes a question, which Bob confirms. Bob is switched off, and Ann is restored. Cy starts again and is given the address that Bob had, as by DHCP.
Ann writes a follow-up as soon as she may. A minute after the restore Bob is back, at Cy's former address.
Right (docs/recovery.md: a restored node compares with every known member, and no timer ends the wait for one that is offline): every log has the question first. With `control` Cy keeps its address."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *


def swap(a, b):
    a.ip, b.ip = b.ip, a.ip
    for n in (a, b):
        n.net.inside(n.ns, lambda: sh("ip", "-batch", "-", text=f"addr flush dev eth0\naddr add {n.ip}/24 dev eth0\n"))


def case(net):
    ann, bob, cy = nodes = net.members(3)
    chatter(ann, 3, readers=nodes), [n.ok("POST", "/sync") for n in nodes], sleep(3)
    tar = backup(ann)
    cy.proc.terminate(), cy.proc.wait()
    assert ann.state(question := ann.send("Lunch?"), 30) == "confirmed", "the question was not confirmed"
    ann.kill(), bob.kill(), "control" in sys.argv or swap(bob, cy)
    forget = lambda: [net.inside(n.ns, lambda: sh("ip", "neigh", "flush", "all")) for n in nodes]
    forget(), cy.start(), restore(ann, tar, cy.channel)
    retry = lambda: ann.post("At noon", "follow-up")[1].get("id")
    early = until(retry, 60)
    early and until(lambda: cy.has(early), 10)
    bob.start()
    assert (second := until(retry, 60)) and until(lambda: all({question, second} <= set(n.ids()) for n in nodes), 60), "the logs did not become whole"
    texts = [[base64.b64decode(m["payload"]).decode() + " (late)" * bool(m.get("late")) for m in n.log()[3:]] for n in nodes]
    return all(t == ["Lunch?", "At noon"] for t in texts), f"Ann, Bob and Cy read {texts}"


launch(case)
