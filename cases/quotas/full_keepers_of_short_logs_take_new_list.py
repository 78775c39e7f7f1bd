#!/usr/bin/env python3
"""A fleet with default settings has only short channels, each of under 40 KB. The disks of its three keepers fill. The operator sets a retention, to make room.
Right (docs/storage.md: on a full disk expiry goes on; as quotas/full_keepers_take_new_list asks for longer logs): the list takes effect.
With `control` one channel is longer. Needs loop devices."""
import sys
sys.dont_write_bytecode = True
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *


def case(net: Net) -> tuple[bool, str]:
    FleetOnDisks.megabytes = 60
    fleet, author = FleetOnDisks(net, *METRICS), Node(net).start()
    channels = list(populate(fleet, author, 24))
    assert all(each(lambda channel: kept_in(author, channel, os.urandom(12_000).hex()), channels + channels[:1] * 20 * CONTROL, 1)), "a message was not kept"
    for keeper in fleet.keepers:
        fill(keeper.disk)
    assert not kept_in(author, channels[1], os.urandom(5000).hex(), 3), "the disks are not full"
    try:
        said = fleet.command("set", "--retain-age", "10s", "--wait", "30s")
    except RuntimeError as failure:
        said = str(failure)
    lists = [status and status["list"] for status in fleet.statuses()]
    return "in effect" in said, f"the command said {said.strip().splitlines()[-1].rpartition('skein: ')[2]!r}; the keepers have the lists {lists}"


launch(case)
