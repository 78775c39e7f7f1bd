#!/usr/bin/env python3
"""All three keepers have a channel's 30 messages. One closed segment at the first has been emptied, unnoticed. The third keeper's machine is off, and the second loses its folder.
Right (K3, K6, K13): the second cannot copy all that the first has given receipts for, and nobody has given any of it up. So it does not count as refilled,
and `replace` of the third, whose disk has the only copies, refuses without `--force`. With `control` no segment is emptied, and the command rightly works."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need, statuses, ready

control = "control" in sys.argv

def seats(fleet):
    return [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "full", "channels", "bytes", "disk_error") if s.get(k)} for s in statuses(fleet)]

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    a, b, c = fleet.keepers
    fleet.command("set", "--retain-bytes", "400KB"), fleet.attach(ann)  # only so that segments close early: nothing is trimmed
    ids, invite, a.channel = [], ann.invite(), ann.channel
    for i in range(30):
        ids.append(ann.send(payload(f"m{i}", 5000))), need(kept(ann, ids[-1]), "kept")
    fleet.command("set", "--retain-bytes", "0"), sleep(2), ann.kill(), a.proc.terminate(), a.proc.wait()
    control or os.truncate(a.file("00000002.log"), 0)
    fleet.start(a), need(until(lambda: ready(fleet), 20), "ready")
    c.kill(), sleep(8), b.kill(), shutil.rmtree(b.dir), fleet.start(b), until(lambda: statuses(fleet)[1]["ready"] == 60, 45)
    before, listed = seats(fleet), fleet.enrol(new := Node(net))
    fleet.start(new)
    try:
        said = fleet.command("replace", c.key, listed, "--wait", "60s")
    except RuntimeError as refusal:
        return "not safe" in str(refusal), f"the command said {str(refusal)[-100:]!r}"
    bob = Node(net).start().join(invite)
    status = bob.call("POST", "/sync?wait=15&by=keepers")[0]
    return not (lacked := len(set(ids) - set(bob.ids()))), f"the status had {before}; the command said {said.strip()!r}; Sync gave {status} without {lacked} of 30 kept messages"

launch(case)
