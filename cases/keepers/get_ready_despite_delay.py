#!/usr/bin/env python3
"""The round trip between three keepers is 1.2 s, as on a congested line. No packet is lost, and the phone's own line is quick. The keepers are restarted one at a time, 20 s apart, as for an upgrade.
Right (docs/keepers.md; the brief's delay): with all three running, the next message is kept within a minute. With `control` the round trip is 0.6 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from line import switch

def case(net):
    fleet, ann = Fleet(net), Node(net)
    ann.start().create(), fleet.attach(ann)
    if not kept(ann, ann.send("before")):
        raise RuntimeError("the first message was not kept")
    line, ips = switch(net, fleet.keepers), "{" + ",".join(k.ip for k in fleet.keepers) + "}"
    net.rule("switch", f"ip protocol udp ip saddr {ips} ip daddr {ips}")
    line(0.6 if "control" in sys.argv else 1.2, 0)
    for k in fleet.keepers:
        k.proc.terminate(), k.proc.wait(), sleep(1), fleet.start(k), sleep(20)
    id = ann.send("after")
    ok = until(lambda: kept(ann, id), 60)
    waiting = [k["status"] and k["status"]["waiting"] for k in json.loads(net.inside(ann.ns, lambda: subprocess.run([net.binary, "fleet", "status", fleet.dir, "--json"], capture_output=True).stdout))["keepers"]]
    return ok, f"kept: {ok}; a Sync by keepers gives {ann.call('POST', '/sync?by=keepers&wait=5')[0]}; seats in which each keeper waits for a sibling: {waiting}"

launch(case)
