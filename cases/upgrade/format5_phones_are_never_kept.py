#!/usr/bin/env python3
"""SKEIN FIFTH_RELEASE. Ann and Bob run the fifth release, keep 200 KB, and have trimmed. Ann attaches a fleet of this build, and both learn of it. From then on they are never awake
together: each writes, wakes, syncs for up to 1 s and sleeps. Right (CHANGELOG: releases from the fifth on share channels; its keepers take 45 s): within two minutes each has the other's
first message. With `control` the phones run this build."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, new = Fleet(net), net.binary
    net.binary = new if "control" in sys.argv else os.path.abspath(sys.argv[2])
    ann, bob, net.binary = Node(net).start(), Node(net).start(), new
    bob.join(ann.create(retain_bytes=200000), retain_bytes=200000), chatter(ann, 40, 10000, [bob], 20)
    if not until(lambda: all(p.status()["floor"] > 10 for p in (ann, bob)), 20):
        raise RuntimeError("nothing was trimmed")
    [p.ok("POST", "/v1/node/sleep") for p in (ann, bob)], fleet.attach(ann), bob.join(ann), sleep(45 * ("pause" in sys.argv))
    began, first, syncs = now(), {}, collections.Counter()
    while not (ok := len(first) == 2 and bob.has(first[ann]) and ann.has(first[bob])) and now() < began + 120:
        for p in ann, bob:
            first.setdefault(p, p.send("news")), p.ok("POST", "/v1/node/wake")
            syncs[p.call("POST", "/sync?wait=1")[0]] += 1
            p.ok("POST", "/v1/node/sleep"), sleep(4)
    return ok, f"after {now() - began:.0f} s their first messages are kept: {[bool(p.ok('GET', '/messages/' + id).get('kept')) for p, id in first.items()]}; syncs got {dict(syncs)}; {ann.brief()}"

launch(case)
