#!/usr/bin/env python3
"""An idle fleet on fast disks. Three phones with uplinks of 250 kbit/s each send a few messages of 20 KB.
Right (docs/monitoring.md: "These times leave out the network"): the p99 of skein_keeper_send_seconds stays under 0.25 s, since no commit and no queue takes
that long. With `control` the messages are short."""
import os, sys
sys.dont_write_bytecode = True
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *
from bulk import uplink


def p99(figures: dict[str, float], name: str) -> float:
    """Works like Prometheus's histogram_quantile."""
    buckets = sorted((float(key.split('"')[1]), count) for key, count in figures.items() if key.startswith(f"skein_keeper_{name}_seconds_bucket"))
    rank, low, below = 0.99 * buckets[-1][1], 0, 0
    for high, count in buckets:
        if count >= rank:
            return round(low + (high - low) * (rank - below) / (count - below), 3)
        low, below = high, count


def case(net):
    fleet, phones = Fleet(net, *METRICS), [Node(net).start().create() for _ in range(3)]
    for phone in phones:
        fleet.attach(phone), phone.ok("POST", "/v1/node/sleep"), uplink(phone, 0.25)
    def visit(phone: Node) -> None:
        for _ in range(6):
            phone.ok("POST", "/v1/node/wake")
            assert kept(phone, phone.send(payload("text", 100 if CONTROL else 20_000))), "a message was not kept"
            phone.ok("POST", "/v1/node/sleep"), sleep(0.5)
    each(visit, phones)
    sends, commits, queues = ([p99(figures(k), name) for k in fleet.keepers] for name in ("send", "commit", "queue"))
    if max(commits + queues) > 0.1:
        raise RuntimeError(f"the keepers themselves are slow: commits {commits}, queues {queues}")
    return max(sends) < 0.25, f"the keepers' p99 in seconds: sends {sends}, commits {commits}, queues {queues}"


launch(case, 120)
