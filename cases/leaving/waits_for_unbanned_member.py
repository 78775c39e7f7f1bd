#!/usr/bin/env python3
"""Cat is offline. Ann bans her by mistake and undoes that after a restart (with `naps`, a sleep and wake). Bob then writes, and Ann and Bob leave. Cat, a writer who never left, comes back.
Right (S10, E1): the last leaver keeps its copy for her, and she gets the confirmed message. With `control` she is muted, not banned."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    ann, bob, cat = club(net, 3)
    say(cat, "hello", [ann, bob]), sleep(3)
    cat.proc.terminate(), cat.proc.wait(), sleep(3)
    assert set_role(ann, cat, "reader" if CONTROL else "none", keep=[]) == 204
    for n in (bob, ann):
        sleep(2)
        if "naps" in sys.argv:
            n.ok("POST", "/v1/node/sleep"), sleep(1), n.ok("POST", "/v1/node/wake")
        elif "retain" in sys.argv:
            n.join(ann, retain_seconds=86400)
        else:
            n.proc.terminate(), n.proc.wait(), n.start()
        n.ok("POST", "/sync", timeout=40), sleep(2)
    assert set_role(ann, cat, "writer") == 204
    id = say(bob, "the news", [ann])["id"]
    assert bob.state(id, 20) == "confirmed"
    for n in (bob, ann):
        n.ok("DELETE", ""), sleep(5)
    sleep(15)
    copies = [os.path.isdir(f"{n.dir}/log/{n.channel}") for n in (ann, bob)]
    cat.start()
    got = until(lambda: cat.has(id), 45, 0.5)
    return got, f"Ann and Bob keep a copy: {copies}; Cat has the confirmed message: {got}; {cat.brief()}"

launch(case)
