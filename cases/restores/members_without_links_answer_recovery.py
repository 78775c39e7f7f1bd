#!/usr/bin/env python3
"""A channel has keepers. Ann's phone is restored from a backup. Bob's wakes for 8 s every 13 s, and syncs.
Right: Bob answers her recovery, so she can send soon after its 40 s, with no GiveUp. With `control` Bob stays awake."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    ann, bob = net.members(2)
    Fleet(net).attach(ann), sleep(3)
    if not all(kept(n, n.send("hello")) for n in (ann, bob)):
        raise RuntimeError("the messages were not kept")
    sleep(8), net.inside(ann.ns, lambda: sh(net.binary, "backup", "--dir", ann.dir, ann.dir + ".tar"))
    kept(ann, ann.send("after the backup"))
    def naps():
        while "control" not in sys.argv:
            bob.ok("POST", "/v1/node/sleep"), sleep(5), bob.ok("POST", "/v1/node/wake"), bob.call("POST", "/sync?wait=10"), sleep(8)
    net.spawn(naps)
    ann.kill(), shutil.rmtree(ann.dir), os.mkdir(ann.dir, 0o700), sh("tar", "-xf", ann.dir + ".tar", "-C", ann.dir), ann.start()
    began = now()
    ended = until(lambda: not ann.status()["recovering"], 80)
    return ended, f"after {now() - began:.0f} s the recovery has ended: {ended}; {ann.brief()}"

launch(case)
