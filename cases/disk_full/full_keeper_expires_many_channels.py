#!/usr/bin/env python3
"""A fleet keeps 30 s of history in 400 quiet channels of 5 KB each. Another file takes the free room of one keeper's volume, and then all messages expire.
Right (docs/storage.md: on a full disk "Opening, reading, confirming and expiry go on"): within 80 s of their expiry that keeper has deleted
the messages, as its siblings have, and so has room again. With `control` the volume is not filled. Needs loop devices and ext4."""
import os, sys
sys.dont_write_bytecode = True
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *

AGE, CHANNELS, SIZE = 30, 400, 5_000


def holding(keeper: Node) -> int:
    """Counts the channels whose logs still have the message of that size."""
    def size(path: str) -> int:
        with contextlib.suppress(OSError):
            return os.path.getsize(path)
        return 0
    return sum(size(path) > SIZE for path in glob.glob(keeper.dir + "/log/*/*.log"))


def cpu_seconds(keeper: Node) -> float:
    fields = open(f"/proc/{keeper.proc.pid}/stat").read().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def case(net):
    FleetOnDisks.megabytes = 150
    fleet, ann = FleetOnDisks(net, *METRICS), Node(net).start()
    channels, (keeper, sibling, _) = populate(fleet, ann, CHANNELS), fleet.keepers
    fleet.command("set", "--retain-age", f"{AGE}s")
    assert all(each(lambda channel: kept_in(ann, channel, payload("long", SIZE), 30), channels, 32)), "a message was not kept"
    due = now() + AGE
    ann.kill(), sleep(2)
    assert holding(keeper) > CHANNELS * 0.8, "the messages expired too early"
    CONTROL or fill(keeper.disk)
    began, cpu = now(), cpu_seconds(keeper)
    until(lambda: not holding(keeper), due + 80 - now(), 1)
    cores = (cpu_seconds(keeper) - cpu) / (now() - began)
    return not holding(keeper), (f"{max(0, now() - due):.0f} s after their expiry the keeper has the messages of {holding(keeper)} of {CHANNELS} channels, and its sibling "
                                 f"of {holding(sibling)}; it has used {cores:.1f} cores meanwhile; /healthz: {get(keeper, '/healthz')[0]}")


launch(case, 178)
