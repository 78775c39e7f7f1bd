#!/usr/bin/env python3
"""A keeper with 300 channels restarts, and the read of one channel's log hangs, as at a bad sector or on a stalled volume.
Right (docs/limits.md: of a disk call that hangs, "After 10 s the status, /healthz and the metrics say so"): after 25 s skein_disk_failing is 1, and
the status names the disk. With `control` the read does not hang, and the keeper is healthy. Needs loop devices, ext4 and strace, which holds up the read."""
import os, sys
sys.dont_write_bytecode = True
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *


def case(net):
    fleet, ann = FleetOnDisks(net, *METRICS), Node(net).start()
    channels, keeper = list(populate(fleet, ann, 300)), fleet.keepers[0]
    fleet.stop(keeper)
    log = glob.glob(f"{keeper.dir}/log/{channels[0]}/*.log")[0]
    hang = [] if CONTROL else ["-e", "inject=pread64:delay_enter=150000000"]
    fleet.start(keeper, "strace", "-f", "-qq", "--seccomp-bpf", "-o", "/dev/null", "-e", "signal=none", "-e", "trace=pread64", "-P", log, *hang)
    sleep(25)
    (code, health), failing = get(keeper, "/healthz"), figures(keeper)["skein_disk_failing"]
    return (code, failing) == ((200, 0) if CONTROL else (503, 1)), f"after 25 s skein_disk_failing is {failing:.0f}, and /healthz says {code} {health}"


launch(case, 170)
