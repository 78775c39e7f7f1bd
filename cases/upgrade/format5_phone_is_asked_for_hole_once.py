#!/usr/bin/env python3
"""SKEIN FIFTH_RELEASE. As format5_half_upload_becomes_hole.py: the keepers run this build, and have a hole that Ann, on the fifth release, can fill. But her first visit after that
lasts only 2 s, on 100 kbit/s. She then visits three times on a fast line: she syncs, writes, and is told that it is kept. Then Bob wakes.
Right (docs/visits.md): the keepers then have all her earlier messages, so Bob gets all. Six channels try it. With `control` the short visit is left out."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def story(net, fleet, ann, bob, cat):
    bob.join(ann.create()), cat.join(ann)
    linked([ann, bob, cat]), fleet.attach(ann), kept(ann, ann.send("welcome")), [p.ok("POST", "/sync?by=keepers", timeout=40) for p in (bob, cat)]
    sleep(2), net.cut(ann.ip, [*fleet.keepers, bob], [ann, cat])
    kept(bob, [bob.send(f"note {i}") for i in range(100)][-1]), bob.ok("POST", "/v1/node/sleep"), chatter(ann, 10, 50000, [cat]), chatter(ann, 1, 20, [cat])
    if not until(lambda: ann.status()["outbox"] == 0, 40):
        raise RuntimeError("the messages were not confirmed")
    [p.ok("POST", "/v1/node/sleep") for p in (ann, cat)], net.heal(ann.ip)
    net.inside(ann.ns, lambda: sh(*"tc qdisc add dev eth0 root tbf rate 500kbit burst 16k latency 200ms".split()))
    ann.ok("POST", "/v1/node/wake"), ann.call("POST", "/sync?wait=2"), ann.ok("POST", "/v1/node/sleep")
    net.inside(ann.ns, lambda: sh(*"tc qdisc change dev eth0 root tbf rate 100kbit burst 16k latency 200ms".split())), sleep(50)
    if "control" not in sys.argv:
        ann.ok("POST", "/v1/node/wake"), ann.call("POST", "/sync?wait=2"), ann.ok("POST", "/v1/node/sleep"), sleep(5)
    net.inside(ann.ns, lambda: sh(*"tc qdisc del dev eth0 root".split()))
    for _ in range(3):
        ann.ok("POST", "/v1/node/wake"), ann.ok("POST", "/sync?by=keepers", timeout=40)
        if not until(lambda id=ann.send("anyone there?"): kept(ann, id), 15):
            raise RuntimeError("a message was not kept")
        sleep(1), ann.ok("POST", "/v1/node/sleep")
    bob.ok("POST", "/v1/node/wake")
    status, reply = bob.call("POST", "/sync?by=keepers&wait=42", timeout=60)
    lacked = set(ann.ids()) - set(bob.ids())
    return not lacked, f"Bob lacks {len(lacked)} of {len(ann.ids())} confirmed messages; his sync got {status} {reply.get('error', '')}; {bob.brief()}"

def case(net):
    new, old, results = net.binary, os.path.abspath(sys.argv[2]), []
    def start(binary):
        net.binary = binary
        return Node(net).start()
    net.binary = new
    fleet = Fleet(net)
    trios = [(start(old), start(new), start(new)) for _ in range(6)]
    [t.join() for t in [net.spawn(lambda trio=trio: results.append(story(net, fleet, *trio))) for trio in trios]]
    return min(results)[0], f"{sum(not ok for ok, _ in results)} of 6 channels went wrong; {min(results)[1]}"

launch(case, 180)
