#!/usr/bin/env python3
"""Dan keeps 30 days. While the keepers are down he meets only a newcomer, and gives up 100 kept messages by himself. The keepers return, and he begins to fetch those. Meanwhile his node is stopped cleanly, and started again.
Right (B4, E4, Y4): he gets them all. With `control` he only sleeps."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, dan, bob) = Node(net), [Node(net).start() for _ in range(4)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell, control = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes], "control" in sys.argv
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann)
    fleet = Fleet(net)
    fleet.attach(ann), dan.join(ann, retain_seconds=30 * 86400), linked([ann, cay, dan]), chatter(ann, 1, readers=[dan])
    dan.ok("POST", "/sync"), sleep(2), tell("sleep", dan), chatter(ann, 100, 10000, [cay], rate=100)
    assert kept(ann, ann.send("the last"))
    ids = set(ann.ids())
    sleep(2), bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob])
    tell("sleep", ann, cay), [k.kill() for k in fleet.keepers], tell("wake", dan)
    assert until(lambda: dan.status()["gaps"], 80), "Dan gave nothing up: " + dan.brief()
    sleep(2), tell("sleep", dan), [fleet.start(k) for k in fleet.keepers], sleep(5)
    sh("tc", "qdisc", "add", "dev", f"v{dan.n}", "root", "tbf", "rate", "500kbit", "burst", "16k", "latency", "200ms"), tell("wake", dan)
    assert until(lambda: dan.status()["parked"] > 3, 60), "Dan did not fetch the gap: " + dan.brief()
    tell("sleep", dan), sleep(1), sh("tc", "qdisc", "del", "dev", f"v{dan.n}", "root")
    if not control:
        dan.proc.terminate(), dan.proc.wait(), dan.start()
    tell("wake", dan, ann, cay)
    lacks = lambda: len(ids - set(dan.ids()))
    until(lambda: not lacks(), 45, 1)
    open_gaps = set(dan.status()["gaps"]) - set(dan.ids())
    return not lacks(), f"beside keepers and holders Dan lacks {lacks()} kept messages; {len(open_gaps)} of his gaps have not come; his Sync gets {dan.call('POST', '/sync?wait=5')[0]}; {dan.brief()}"

launch(case, 178)
