#!/usr/bin/env python3
"""The operator lifts `--retain-bytes`, and messages are kept. Then the fleet's folder is put back from a backup made before that change. A `revoke` is given while the operator's
line is down, and rightly fails. Once the line is back, the operator repeats it.
Right (K1, K6, Y4): the repeat refuses as from any old folder, or changes only what it names. A newcomer's Sync by keepers then has every kept message.
With `control` there is no first, failed try."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need, statuses

control = "control" in sys.argv

def seats(fleet):
    return [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "full", "channels", "bytes", "disk_error") if s.get(k)} for s in statuses(fleet)]

def case(net):
    fleet, ann, office = Fleet(net), Node(net).start().create(), Node(net)
    revoke = lambda: net.inside(office.ns, lambda: subprocess.run([net.binary, "fleet", "revoke", fleet.dir, "somebody-else", "--wait", "5s"], capture_output=True, text=True))
    fleet.command("set", "--retain-bytes", "100KB"), shutil.copytree(fleet.dir, fleet.dir + ".backup"), fleet.command("set", "--retain-bytes", "0")
    fleet.attach(ann)
    ids, invite = [ann.send(payload(f"m{i}", 10_000)) for i in range(60)], ann.invite()
    need(until(lambda: kept(ann, ids[-1]), 40), "kept"), sleep(2), ann.kill()
    before = [s["bytes"] for s in statuses(fleet)]
    shutil.rmtree(fleet.dir), os.rename(fleet.dir + ".backup", fleet.dir)
    if not control:
        net.isolate("line", office), need(revoke().returncode, "a failure"), net.heal("line")
    again = revoke()
    sleep(10)
    bob = Node(net).start().join(invite)
    status = bob.call("POST", "/sync?wait=70&by=keepers", timeout=80)[0]
    lacked = len(set(ids) - set(bob.ids()))
    return not lacked, (f"the command said {(again.stdout or again.stderr).strip()[-60:]!r}; Sync gave {status} without {lacked} of 60 kept messages; "
                        f"the keepers' bytes went from {before} to {[s['bytes'] for s in statuses(fleet)]}")

launch(case)
