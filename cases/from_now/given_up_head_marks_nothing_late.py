#!/usr/bin/env python3
"""Default settings, three members. A writes 100 messages while paused, is online just long enough to answer a Sync of B, and sleeps. The app of B gives up
the head of A. Then F joins from now, and C writes 20 messages. At last A wakes, and its 100 messages spread for the first time.
Right (docs/protocol.md, Forgetting: what the borrowed cut does not cover is delivered unmarked, however old):
F has all 120, none marked late. With `control` the app of B gives nothing up."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def backlog_named_and_gone(net, a, b, nodes):
    chatter(a, 3, readers=nodes), sleep(1), a.ok("POST", "/pause")
    ids = [a.send(payload(f"m{i}", 3000)) for i in range(100)]
    net.rule("narrow", f"ip saddr {a.ip} ip length > 600")  # stands for an uplink too slow for the backlog
    a.ok("POST", "/resume"), linked(nodes), b.call("POST", "/sync?wait=4")
    a.ok("POST", "/v1/node/sleep"), net.heal("narrow")
    if not until(lambda: b.status()["missing"], 70, 0.5):
        raise RuntimeError("B reported nothing missing")
    return ids

def case(net):
    a, b, c = nodes = net.members(3)
    backlog = backlog_named_and_gone(net, a, b, nodes)
    if "control" not in sys.argv[2:]:
        b.ok("POST", "/give-up"), sleep(1)
    c.ok("POST", "/v1/node/sleep")  # so that F borrows the cut of B, which is otherwise left to chance
    f = Node(net).start().join(b, from_now=True)
    linked([b, f]), f.call("POST", "/sync?wait=15"), c.ok("POST", "/v1/node/wake")
    if not until(lambda: all(len(n.status()["neighbours"]) >= 2 for n in (b, c, f)), 60):  # C and F have never met, and can take 37 s to link
        raise RuntimeError("the members did not link within 60 s")
    if "asleep" in sys.argv[2:]:
        f.ok("POST", "/v1/node/sleep")
    news = [c.send(f"news {i}") for i in range(20) if not sleep(0.2)]
    f.ok("POST", "/v1/node/wake"), sleep(3), a.ok("POST", "/v1/node/wake")
    if not until(lambda: set(backlog) <= set(c.ids()), 60, 1):
        raise RuntimeError("the backlog did not spread")
    news.append(a.send("and one more"))
    until(lambda: set(backlog + news) <= set(f.ids()), 45, 1)
    log = {m["id"]: m.get("late") for m in f.log()}
    lacks, late = [i for i in backlog + news if i not in log], [i for i in news if log.get(i)]
    return not lacks and not late, (f"F lacks {len(set(lacks) & set(backlog))} of A's 100 and {len(set(lacks) & set(news))} of 21 new messages; {len(late)} new ones are marked late; "
                                    f"Sync gives {f.call('POST', '/sync?wait=10')[0]}; {f.brief()}")

launch(case, 280)
