#!/usr/bin/env python3
"""A node is in 60 channels, on slow but sound flash: each sync takes 100 ms. Its app writes in each channel every five seconds or so.

Right: DiskError is for a failing disk, so it stays empty and /healthz gives 200.
Wrong: "the disk has not finished a sync in 10s", and 503. One commit runs two syncs for each channel, all in turn.

usage: many_channels_are_no_disk_fault.py SKEIN [control]     control: 20 channels. Needs strace.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = Node(net).start(), Node(net).start()
    channels = [b.join(a.create()).channel for _ in range(20 if "control" in sys.argv else 60)]
    for c in channels:
        a.ok("POST", f"/v1/channels/{c}/messages", b"first")
    sleep(5)
    subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(a.proc.pid), "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=100000"])
    sleep(2)
    took, errors, end = [], [], now() + 60
    def write(c):
        while now() < end:
            began = now()
            a.ok("POST", f"/v1/channels/{c}/messages", b"hello", timeout=60), took.append(now() - began), sleep(random.random() * 10)
    for c in channels:
        net.spawn(write, c)
    while now() < end:
        sleep(1), errors.append(a.ok("GET", "/v1/node")["disk_error"])
    return not any(errors), f"a send takes {sorted(took)[len(took) // 2]:.1f} s (median); {sum(map(bool, errors))} of {len(errors)} looks show {max(errors)!r}"

launch(case)
