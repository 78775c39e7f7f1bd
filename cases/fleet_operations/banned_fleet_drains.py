#!/usr/bin/env python3
"""The owner of a channel with one message bans the fleet's key. Later the operator adds a fourth keeper, and drains one that has the channel.
Right (K6, K7): `drain` says "in effect" within 90 s. With `control` nobody is banned."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, owner, ann, fourth = Fleet(net), {"owner_key": "5a" * 32}, Node(net).start(), Node(net)
    fleet.attach(ann.create(**owner))
    assert kept(ann, ann.send("hello")), "not kept"
    key, = {m["key"] for m in ann.ok("GET", "/members")["members"]} - {ann.key}
    sleep(2)
    if "control" not in sys.argv:
        ann.ok("PUT", f"/members/{key}", {"role": "none", **owner}, timeout=40)
    sleep(3)
    address = fleet.enrol(fourth)
    fleet.start(fourth), fleet.command("add", address, "--wait", "40s")
    holder = next(k["key"] for k in json.loads(fleet.command("status", "--json"))["keepers"] if k["status"]["channels"])
    done = net.inside(ann.ns, lambda: subprocess.run([net.binary, "fleet", "drain", fleet.dir, holder, "--wait", "90s"], capture_output=True, text=True))
    return done.returncode == 0, f"the command said {(done.stderr + done.stdout).strip().splitlines()[-1]!r}"

launch(case)
