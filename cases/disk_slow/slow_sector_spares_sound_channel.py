#!/usr/bin/env python3
"""A node is in two channels. The log of the one with the lower ID has a bad sector, whose reads fail after 15 s, so a start sets it aside.
Right ("The channel is set aside. The node runs"): within two minutes the other channel, whose files are sound, takes a message.
With `control` the reads fail at once. Needs strace, which makes the bad sector."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, logs = Node(net).start(), {}
    for _ in range(2):
        chatter(a.create(), 5)
        logs[a.channel] = a.file("*.log")
    a.channel, delay = max(logs), 1 if "control" in sys.argv else 15_000_000
    a.proc.terminate(), a.proc.wait()
    binary, net.binary = net.binary, net.folder + "/start"
    with open(net.binary, "w") as f:
        f.write(f'#!/bin/sh\nexec strace -D -f --seccomp-bpf -qq -o /dev/null -P {logs[min(logs)]} -e trace=pread64 '
                f'-e inject=pread64:error=EIO:delay_enter={delay} {binary} "$@"\n')
    os.chmod(net.binary, 0o755), a.start()
    sent = until(lambda: a.post("hello")[0] == 200, 120, 0.5)
    return sent, f"the sound channel took a message: {sent}; set aside: {[x['reason'][-24:] for x in a.ok('GET', '/v1/node')['set_aside']]}"

launch(case)
