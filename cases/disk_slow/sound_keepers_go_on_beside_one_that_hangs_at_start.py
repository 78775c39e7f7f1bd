#!/usr/bin/env python3
"""Three keepers have 300 channels. One restarts, and the read of one channel's log hangs, as at a bad sector. 20 s later a second
keeper is restarted, and comes back at once.
Right (docs/keepers.md: a keeper that returns waits for another one "unless that one had failed over 6 s earlier"): the two sound keepers go on, and
messages are kept, in the 20 other channels that are tried, which come next by ID. With `control` the first keeper is dead, and does not hang. Needs loop devices, ext4 and strace."""
import os, sys
sys.dont_write_bytecode = True
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *


def case(net):
    fleet, ann = FleetOnDisks(net, *METRICS), Node(net).start()
    channels, (first, second, _) = sorted(populate(fleet, ann, 300)), fleet.keepers
    fleet.stop(first)
    log = glob.glob(f"{first.dir}/log/{channels[0]}/*.log")[0]
    hang = ["strace", "-f", "-qq", "--seccomp-bpf", "-o", "/dev/null", "-e", "signal=none", "-e", "trace=pread64", "-P", log, "-e", "inject=pread64:delay_enter=170000000"]
    CONTROL or net.spawn(fleet.start, first, *hang)
    sleep(20)
    assert kept_in(ann, channels[-1], "the other two go on"), "the fleet had stopped before the second restart"
    fleet.stop(second), fleet.start(second), sleep(15)
    def count(text: str) -> int:
        return sum(map(bool, each(lambda channel: kept_in(ann, channel, text), channels[1:21], 20)))
    if (good := count("after the restart")) == 20:
        return True, "messages are kept in all 20 channels"
    states = [get(k, "/healthz")[1] for k in fleet.keepers]
    accepted = net.inside(second.ns, lambda: subprocess.run([net.binary, "fleet", "accept-loss", fleet.dir], text=True, capture_output=True))
    return False, f"messages are kept in {good} of 20 channels; the keepers say {states}; accept-loss exits {accepted.returncode}, and then they are kept in {count('after accept-loss')}"


launch(case, 175)
