#!/usr/bin/env python3
"""No fault. The operator adds a fourth keeper, and as soon as that is in effect, sets a retention of 10 s. There are 150 channels.
Right (docs/replication.md, rule 5; docs/keepers.md): each channel is then on three keepers, and the messages expire everywhere.
With `control` the operator waits 30 s between the two commands.
With `dead` a dead keeper is drained, a retention is set at any later time, and the keeper returns. Right: it hands its channels on, and `fleet revoke` succeeds."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

control, dead = "control" in sys.argv, "dead" in sys.argv
COUNT = 12 if dead else 150

def statuses(fleet):
    return [k["status"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]

def case(net):
    fleet, ann, fourth = Fleet(net), Node(net).start(), Node(net)
    text = fleet.command("pass", "--account", "app")
    for _ in range(COUNT):
        ann.create().ok("PUT", "/fleet", {"fleet": text}, timeout=40)
        if not kept(ann, ann.send(payload("photo", 60000))):
            raise RuntimeError("a message was not kept")
    ann.kill()
    address = fleet.enrol(fourth)
    fleet.start(fourth), fleet.command("add", address)
    if dead:
        sleep(25), fourth.kill(), sleep(6), fleet.command("drain", fourth.key)
        control or fleet.command("set", "--retain-age", "10s")
        fleet.start(fourth), sleep(3)
        try:
            return True, fleet.command("revoke", "other", "--wait", "90s").strip()
        except RuntimeError as e:
            return False, str(e).strip().splitlines()[-1]
    control and sleep(30)
    fleet.command("set", "--retain-age", "10s")
    unexpired = lambda: sum(os.path.getsize(p) > 60000 for k in fleet.keepers for p in glob.glob(k.dir + "/log/*/*.log"))
    surplus = lambda: sum(s["channels"] for s in statuses(fleet)) - 3 * COUNT
    sleep(20), until(lambda: not surplus(), 80, 2)
    return not surplus() and not unexpired(), f"the keepers have {surplus()} copies of channels in which they have no seat, and {unexpired()} logs with messages past the limit; the account is charged {[s['accounts']['app'] for s in statuses(fleet)]}"

launch(case)
