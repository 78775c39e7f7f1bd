#!/usr/bin/env python3
"""Two members, no loss. One sends 1.3 Mbit/s over an uplink of 2 Mbit/s, for 25 s. About every 1.3 s, one of them is frozen for 0.1 to 0.8 s.
Right: the other's stream never stands still for 3 s. With `control` nobody is frozen."""
import os, random, sys, threading
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from traffic import *

def freeze(nodes, seconds):
    draw, end = random.Random(1), now() + seconds
    while now() < end:
        frozen = draw.choice(nodes).proc
        frozen.send_signal(signal.SIGSTOP), sleep(draw.uniform(0.1, 0.8)), frozen.send_signal(signal.SIGCONT), sleep(draw.uniform(0.3, 1.5))

def run(net):
    a, b = Node(net), Node(net)
    for n in (a, b):
        uplink(n, 2.0), n.start()
    b.join(a.create()), linked([a, b]), sleep(3)
    reader, freezer = Reader(b), threading.Thread(target=freeze, args=([a, b], 0 if "control" in sys.argv else 22))
    freezer.start()
    codes = stream([a], 8.0, 25, 20000)
    freezer.join()
    done = until(lambda: count(b) >= good(codes), 60)
    return done and reader.stall() < 3, f"longest standstill {reader.stall():.1f} s, {waits([reader])}"

launch(run)
