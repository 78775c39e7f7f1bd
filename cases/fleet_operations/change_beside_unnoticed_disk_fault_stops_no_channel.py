#!/usr/bin/env python3
"""In a quiet moment, one keeper's ext4 turns read-only. No message comes, so the keeper has not tried to write. The operator adds a keeper, without --force.
Right (docs/keepers.md: a command refuses to start while a keeper that it needs cannot store the list, and the fleet goes on serving meanwhile):
the command refuses, or else all channels are still kept afterwards, since each has two sound keepers. With `control` the disk is sound. Needs loop devices."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *

CHANNELS = 20


def case(net: Net) -> tuple[bool, str]:
    FleetOnDisks.megabytes = 100
    fleet, author = FleetOnDisks(net, *METRICS), Node(net).start()
    assert healthy(fleet.keepers), "the fleet did not start"
    channels, new = populate(fleet, author, CHANNELS), Node(net)
    address = fleet.enrol(new)
    fleet.start(new), sleep(15)
    if not CONTROL:
        sh("mount", "-o", "remount,abort", fleet.keepers[1].disk)
    sleep(20)
    shown = fleet.statuses()[1].get("disk_error")
    try:
        said = fleet.command("add", address, "--wait", "25s")
    except RuntimeError as failure:
        said = str(failure)
    after = sum(map(bool, each(lambda channel: kept_in(author, channel, os.urandom(5000).hex(), 30), channels, CHANNELS)))
    return after == CHANNELS, (f"{after} of {CHANNELS} channels are still kept; 20 s after the fault the status showed {shown}; "
                               f"the command said {said.strip().splitlines()[-1].rpartition('skein: ')[2][:130]!r}")


launch(case)
