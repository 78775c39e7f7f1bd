#!/usr/bin/env python3
"""A node is in two channels. The log of one has a bad sector, whose reads fail after 7 s as on a hard disk, so a start sets it aside.
Right ("The channel is set aside. The node runs"): for the next minute, sends in the sound channel are saved as fast as ever, and it can be read.
With `control` the reads fail at once. Needs strace, which makes the bad sector."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(a, 5, readers=[b])
    log = a.file("*.log")
    b.join(a.create()), linked([a, b]), chatter(a, 5, readers=[b]), a.proc.terminate(), a.proc.wait()
    delay = 1 if "control" in sys.argv else 7_000_000
    binary, net.binary = net.binary, net.folder + "/start"
    with open(net.binary, "w") as f:
        f.write(f'#!/bin/sh\nexec strace -D -f --seccomp-bpf -qq -o /dev/null -P {log} -e trace=pread64 '
                f'-e inject=pread64:error=EIO:delay_enter={delay} {binary} "$@"\n')
    os.chmod(net.binary, 0o755), a.start()
    if len(a.ok("GET", "/v1/node")["set_aside"]) != 1:
        raise RuntimeError("not just one channel is set aside")
    end, waits, failed = now() + 70, [], collections.Counter()
    while now() < end:
        began = now()
        status, reply = a.call("POST", "/messages", b"hello", timeout=60)
        waits.append(now() - began)
        if status != 200:
            failed[f"send {status}"] += 1
        status, reply = a.call("GET", "/messages?limit=5")
        if status != 200:
            failed[f"page {status} {reply['error'][-30:]}"] += 1
        sleep(0.2)
    slow = [round(w, 1) for w in waits if w > 3]
    return not slow and not failed, f"of {len(waits)} sends in the sound channel, these took over 3 s: {slow}; failures: {dict(failed)}"

launch(case)
