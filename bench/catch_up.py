#!/usr/bin/env python3
"""catch_up.py SKEIN [MESSAGES [MBIT [TRIP_MS [LOSS_PERCENT]]]]. Measures how much of a line a real phone uses to catch up from its keepers. It needs root.

Three phones sleep while another sends MESSAGES (180,000) of 100 bytes. Each in turn then wakes on a line of MBIT (30), with a round trip of TRIP_MS (90)
and a loss of LOSS_PERCENT (15) each way. Packets are lost before they queue for the line, so the line could deliver its whole rate.
The share is the size of its log over what the line could have delivered from the wake to the end of the Sync."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../cases/promises"))
from bulk import bulk, figures, got_bytes
from fleet import *
from line import switch


def catch_up(sleeper: Node, mbit: float) -> str:
    burst = max(int(mbit * 2500), 4000)  # 20 ms of the line, or the shaper's late timers cost a sixth of its rate
    sh("tc", "qdisc", "add", "dev", f"v{sleeper.n}", "root", "tbf", "rate", f"{mbit}mbit", "burst", str(burst), "latency", "200ms")
    received, began = got_bytes(sleeper), now()
    sleeper.ok("POST", "/v1/node/wake")
    while sleeper.call("POST", "/sync?by=keepers&wait=60", timeout=70)[0] != 204:
        pass
    took, received, process = now() - began, got_bytes(sleeper) - received, figures(sleeper.proc.pid)
    sleeper.ok("POST", "/v1/node/sleep")
    logged = sum(os.path.getsize(os.path.join(folder, name)) for folder, _, names in os.walk(sleeper.dir) for name in names if name.endswith(".log"))
    return (f"{took:.1f} s for {logged / 1e6:.1f} MB of log: {logged * 8e-6 / took / mbit:.2f} of the line; "
            f"it received {received / 1e6:.1f} MB, took {process['cpu']:.1f} s of CPU, and peaked at {process['peak']} MB")


def measure(net: Net) -> tuple[bool, str]:
    given = [float(word) for word in sys.argv[2:]]
    messages, mbit, trip_ms, loss_percent = given + [180_000, 30, 90, 15][len(given):]
    fleet, author = Fleet(net), Node(net).start().create()
    fleet.attach(author)
    sleepers = [Node(net).start().join(author) for _ in range(3)]
    for sleeper in sleepers:
        sleeper.ok("POST", "/sync?by=keepers", timeout=40)
        sleeper.ok("POST", "/v1/node/sleep")
    bulk(author, int(messages), seconds=400)
    last = author.send("last")
    assert until(lambda: kept(author, last), 120)
    author.kill()
    sleep(3)

    nodes = sleepers + fleet.keepers
    for node in nodes:  # the switch must see single packets
        net.inside(node.ns, lambda: sh("ip", "link", "set", "eth0", "gso_max_segs", "1"))
    switch(net, nodes)(trip_ms / 1000, loss_percent / 100)
    for sleeper in sleepers:
        print(catch_up(sleeper, mbit))
    return all(sleeper.has(last) for sleeper in sleepers), "a pass means that each phone has the last message"


launch(measure, 900)
