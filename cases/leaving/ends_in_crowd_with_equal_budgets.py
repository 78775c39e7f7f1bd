#!/usr/bin/env python3
"""Fifty phones of one app have the same disk budget of 1 GB, and each is in one other, empty channel. All are online and hold this channel's five short messages. One leaves.
Right (S9, S11; as with bd7c819): it hands on and deletes its copy, since 49 members hold all of it under the same limits.
Wrong: each heir offers its least share, half the budget, which the leaver compares with its whole budget. So nobody is ever an heir.
With `control` they have no other channel. With `few` there are four, of which one has vanished."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    few = "few" in sys.argv
    nodes = net.members(4 if few else int(os.environ.get("MEMBERS", 50)))
    for n in nodes:
        n.ok("PUT", "/v1/node/disk-budget", {"bytes": 1 << 30})
        "control" in sys.argv or n.ok("POST", "/v1/channels", {"name": "notes"})
    chatter(nodes[0], 5, readers=nodes), sleep(10)
    few and nodes[-1].kill()
    k, began = nodes[1], now()
    k.ok("DELETE", "")
    left = until(lambda: not k.ok("GET", "/v1/node")["leaving"], 90, 0.5)
    return left, f"after {now() - began:.0f} s it is leaving {k.ok('GET', '/v1/node')['leaving']}; its log is on disk: {os.path.exists(f'{k.dir}/log/{k.channel}')}"

launch(case, 175)
