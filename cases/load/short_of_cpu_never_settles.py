#!/usr/bin/env python3
"""Forty nodes share one core while they are offered 300 messages a second at 15% loss, and some restart.
Once the load has ended, everybody has everything within 120 s, on that same core."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from traffic import *

CORE = str(max(os.sched_getaffinity(0)))

def confine(node):
    sh("taskset", "-acp", CORE, str(node.proc.pid))

def run(net):
    nodes = net.members(40)
    net.loss(15)
    for n in nodes: confine(n)
    def churn():
        for n in nodes[-6:]:
            sleep(2); n.kill(); sleep(2); confine(n.start())
    churning = net.spawn(churn)
    codes = stream(nodes[:30], 300, 30)
    churning.join()
    ended, least = now(), min(map(count, nodes))
    done = until(lambda: all(count(n) >= good(codes) for n in nodes), 120, 2)
    return done, (f"{good(codes)} sent; the furthest behind had {least} when the load ended, "
        f"and {min(map(count, nodes))} after {now() - ended:.0f} s")
launch(run)
