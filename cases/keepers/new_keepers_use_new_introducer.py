#!/usr/bin/env python3
"""A kept channel's introducer is replaced while the member is linked to all three keepers, and the old one is shut down. An invite is then made, and the member goes offline.
The three keepers are replaced, one at a time, and the new ones have 20 s.
Right (N2: an invite works while any introducer in it answers; Z3; K7): a newcomer finds the keepers through the new introducer, and gets the kept message in 60 s.
With `control` the channel has had that introducer from the start."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need, statuses

control = "control" in sys.argv

def seats(fleet):
    return [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "full", "channels", "bytes", "disk_error") if s.get(k)} for s in statuses(fleet)]

def introducer(net):
    n = Node(net)
    n.proc = net.inside(n.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", n.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return n

def case(net):
    fleet, old, new = Fleet(net), introducer(net), introducer(net)
    ann = Node(net).start().create(introducers=[(new if control else old).ip + ":7400"])
    fleet.attach(ann), need(kept(ann, id := ann.send("hello")), "kept"), need(until(lambda: len(ann.status()["neighbours"]) == 3, 40), "linked")
    control or ann.ok("PUT", "/introducers", {"introducers": [new.ip + ":7400"]})
    sleep(5), old.kill()
    invite = ann.invite()
    ann.kill()
    for seat in range(0 if "same_keepers" in sys.argv else 3):
        fleet.replace(seat), sleep(5)
    sleep(15)
    bob = Node(net).start().join(invite)
    until(lambda: bob.has(id), 60, 1)
    status, reply = bob.call("POST", "/sync?wait=5")
    return bob.has(id), f"Sync gave {status} {reply.get('error', '')}; Bob has {bob.brief()}; the status has {seats(fleet)}"

launch(case)
