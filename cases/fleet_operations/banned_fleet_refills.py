#!/usr/bin/env python3
"""The owner of one channel with 200 KB of history bans the fleet's key, which is the documented way to stop using a fleet. Later one keeper dies, and the operator replaces it.
Right (K3, K6, K12): the command says "in effect" within 75 s, and the new keeper's /healthz is 200. With `control` nobody is banned."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, owner, ann = Fleet(net, "--metrics", "127.0.0.1:7001"), {"owner_key": "5a" * 32}, Node(net).start()
    fleet.attach(ann.create(**owner))
    last = [ann.send(payload(f"m{i}", 5000)) for i in range(40)][-1]
    assert until(lambda: kept(ann, last), 30), "not kept"
    key, = {m["key"] for m in ann.ok("GET", "/members")["members"]} - {ann.key}
    sleep(2)
    if "control" not in sys.argv:
        ann.ok("PUT", f"/members/{key}", {"role": "none", **owner}, timeout=40)
    sleep(3)
    def replace(seat, wait):
        old, new = fleet.keepers[seat], Node(net)
        address = fleet.enrol(new)
        fleet.start(new)
        done = net.inside(ann.ns, lambda: subprocess.run([net.binary, "fleet", "replace", fleet.dir, old.key, address, "--wait", wait], capture_output=True, text=True))
        return new, done.returncode, (done.stderr + done.stdout).strip().splitlines()[-1]
    fleet.keepers[0].kill()
    new, code, said = replace(0, os.environ.get("WAIT", "75s"))
    (c := new.dial(5)).request("GET", "/healthz")
    health = c.getresponse().status
    return code == 0 and health == 200, f"the command said {said!r}; /healthz is {health}; the next replacement said {replace(1, '10s')[2]!r}"

launch(case)
