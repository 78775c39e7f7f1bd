#!/usr/bin/env python3
"""One keeper of three is on ext4 that has turned read-only, and goes on running. The operator revokes an account.
Right (docs/keepers.md: "in effect" means that two keepers of every shard, and each new or moved one, have that very list): the command says so within 30 s,
and does not hold the fleet's folder for its default hour. With `control` that keeper is dead instead. Needs a loop device."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

class OnVolume(Fleet):
    def enrol(self, k):
        if k is self.keepers[0]:
            os.mkdir(k.dir), sh("truncate", "-s", "64M", k.dir + ".img"), sh("mkfs.ext4", "-q", k.dir + ".img")
            sh("mount", "-o", "loop", k.dir + ".img", k.dir), os.rmdir(k.dir + "/lost+found")
        return super().enrol(k)

def case(net):
    fleet, ann = OnVolume(net), Node(net).start().create()
    fleet.attach(ann)
    assert kept(ann, ann.send("hello")), "not kept"
    sleep(2)
    failed = fleet.keepers[0]
    failed.kill() if "control" in sys.argv else sh("mount", "-o", "remount,abort", failed.dir)
    done = net.inside(ann.ns, lambda: subprocess.run([net.binary, "fleet", "revoke", fleet.dir, "app", "--wait", "30s"], capture_output=True, text=True))
    lists = [k["status"] and k["status"]["list"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]
    return done.returncode == 0, f"the command said {(done.stderr + done.stdout).strip().splitlines()[-1]!r}; the lists are {lists}; the account can still store: {kept(ann, ann.send('more'))}"

launch(case)
