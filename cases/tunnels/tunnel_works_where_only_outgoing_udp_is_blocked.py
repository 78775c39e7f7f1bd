#!/usr/bin/env python3
"""SKEIN [control] [shaped] [trace]. Bob has linked to his keepers, and sleeps. His network then drops his outgoing UDP, and still passes what comes in. It polices his line to 32 KB/s,
or with `shaped` queues at that rate. He wakes to 300 kept messages, and after 60 s sends one line. With `control` UDP is dropped both ways.
Right (docs/tunnels.md: a member whose UDP is blocked gets through by a tunnel): 110 s after the wake he has them all, and his line is confirmed."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from reported import *

def case(net):
    fleet, ann = Fleet(net, "--tunnel", ":443"), Node(net).start().create()
    fleet.attach(ann)
    bob = sleeper(ann)
    for _ in range(300):
        last = ann.send(os.urandom(1350).hex())
    assert until(lambda: kept(ann, last), 40)
    ann.kill()
    if "shaped" in sys.argv:
        queue = "root tbf rate 256kbit burst 3200 latency 1s"
        sh("tc", *f"qdisc replace dev v{bob.n} {queue}".split()), net.inside(bob.ns, lambda: sh("tc", *f"qdisc replace dev eth0 {queue}".split()))
    else:
        net.rule("p", *(f"ip {end} {bob.ip} limit rate over 32 kbytes/second burst 16 kbytes" for end in ("daddr", "saddr")))
    net.rule("u", *(f"ip {end} {bob.ip} ip protocol udp" for end in ["saddr"] + ["daddr"] * CONTROL))
    began, seen, _ = now(), [], wake(bob)
    for step in range(1, 23):
        sleep(max(0, began + 5 * step - now()))
        if step == 12:
            bob.send("hi")
        s = bob.status()
        seen.append(s["messages"])
        if "trace" in sys.argv:
            sockets = [l.split() for n in (bob, *fleet.keepers) for l in net.inside(n.ns, lambda: sh("ss", "-HtniO", "state", "established", "( dport = :443 or sport = :443 )")).splitlines()]
            print(5 * step, s["messages"], s["outbox"], s["way"]["state"], sum(n.get("linked", True) for n in s["neighbours"]),
                  [" ".join([w[2][6:], w[1], *(x for x in w if x.startswith(("rto:", "backoff", "bytes_acked", "bbr:")))])[:70] for w in sockets])
    return seen[-1] == 301 and not s["outbox"], f"his log, every 5 s: {seen}; {s['outbox']} unconfirmed"

launch(case)
