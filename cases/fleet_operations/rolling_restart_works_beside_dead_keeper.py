#!/usr/bin/env python3
"""One keeper has been dead for 12 s. Of the other two, one has a disk whose syncs take 10 ms. Six channels each get 50 messages a second.
The operator restarts the two, one at a time, and the second only once the first's /healthz is 200, as for an upgrade. That is done up to five times.
Right (K4: the first to return waits for no keeper that failed over 6 s earlier; K12): each gets healthy within 30 s, and all channels are kept again.
With `control` the writing pauses before the restarts. Needs strace, which slows the syncs."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def health(keeper):
    try:
        (c := keeper.dial(5)).request("GET", "/healthz")
        return json.load(c.getresponse())["status"]
    except DOWN as e:
        return repr(e)

def case(net):
    fleet, ann, channels, binary = Fleet(net, "--metrics", "127.0.0.1:7001"), Node(net).start(), [], net.binary
    dead, slow, quick = fleet.keepers
    with open(slowed := net.folder + "/slow", "w") as f:
        f.write(f'#!/bin/sh\nexec strace -D -f --seccomp-bpf -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=10ms {binary} "$@"\n')
    os.chmod(slowed, 0o755)
    def restart(k):
        k.proc.terminate(), k.proc.wait()
        net.binary = slowed if k is slow else binary
        fleet.start(k)
        net.binary = binary
        return until(lambda: health(k) == "ok", 30)
    for _ in range(6):
        fleet.attach(ann.create()), channels.append(ann.channel)
    assert until(lambda: all(health(k) == "ok" for k in fleet.keepers), 30) and restart(slow), "not ready"
    writing = True
    def write(channel):
        while writing:
            ann.call("POST", f"/v1/channels/{channel}/messages", b"text"), sleep(0.02)
    for channel in channels:
        net.spawn(write, channel)
    dead.kill(), sleep(11)
    writing = "control" not in sys.argv
    sleep(1)
    for turn in range(1, 6):
        for k in slow, quick:
            if not restart(k):
                writing = False
                sleep(15)
                unkept = sum(not ann.call("GET", f"/messages/{ann.send('later')}?wait=5&until=kept")[1].get("kept") for ann.channel in channels)
                return False, f"in turn {turn}, 45 s after its restart and 15 s after the load, a keeper is {health(k)!r}, and the other {health(quick if k is slow else slow)!r}; {unkept} of 6 channels keep nothing"
        sleep(4)
    return True, "both got healthy in five turns"

launch(case)
