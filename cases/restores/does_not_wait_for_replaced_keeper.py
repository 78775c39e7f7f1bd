#!/usr/bin/env python3
"""A member makes a backup. A keeper dies and is replaced, and later so is its successor. The member is restored, with all members and keepers online.
Right (docs/keepers.md): nobody waits for a keeper that is off the list, so the recovery ends after 40 s. With `control` no keeper is replaced."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, (ann, bob, _) = Fleet(net), net.members(3)
    fleet.attach(ann), kept(bob, bob.send("hello")), sleep(3)
    net.inside(bob.ns, lambda: sh(net.binary, "backup", "--dir", bob.dir, bob.dir + ".tar"))
    for _ in range(0 if "control" in sys.argv else 2):
        fleet.replace(0), sleep(15), kept(ann, ann.send("news"))
    bob.kill(), shutil.rmtree(bob.dir), os.mkdir(bob.dir, 0o700), sh("tar", "-xf", bob.dir + ".tar", "-C", bob.dir), bob.start()
    began, sent = now(), until(lambda: bob.post("back")[0] == 200, 100, 1)
    return sent, f"after {now() - began:.0f} s a send was taken: {sent}; {bob.brief()}"

launch(case)
