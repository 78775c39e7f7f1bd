#!/usr/bin/env python3
"""One keeper of three is on ext4 that has turned read-only, and `fleet status` says so. The other two keep all new messages. The operator adds a keeper, without --force.
Right (docs/keepers.md: a command refuses to start while a keeper that it needs is silent, one whose disk cannot store the list counts as silent, and the fleet goes on
serving meanwhile): the command refuses, or else all channels are still kept afterwards.
With `full` that disk is only full. With `replace` the operator replaces one of the sound keepers. With `dead` the sick keeper is killed, and with `control` it is sound. Needs loop devices."""
import sys
sys.dont_write_bytecode = True
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from crowded import *

CHANNELS = 20


def case(net: Net) -> tuple[bool, str]:
    FleetOnDisks.megabytes = 100
    fleet, author = FleetOnDisks(net, *METRICS), Node(net).start()
    assert healthy(fleet.keepers), "the fleet did not start"
    channels, sick = populate(fleet, author, CHANNELS), fleet.keepers[1]
    def count_kept() -> int:
        return sum(map(bool, each(lambda channel: kept_in(author, channel, os.urandom(5000).hex(), 15), channels, CHANNELS)))
    if "dead" in sys.argv:
        sick.kill()
    elif not CONTROL:
        fill(sick.disk) if "full" in sys.argv else sh("mount", "-o", "remount,abort", sick.disk)
    assert count_kept() == CHANNELS, "two sound keepers did not keep all messages"
    assert CONTROL or until(lambda: not (s := fleet.statuses()[1]) or s.get("disk_error"), 20, 0.5), "the status does not show the fault"

    new = Node(net)
    address = fleet.enrol(new)
    fleet.start(new)
    try:
        said = fleet.command(*(["replace", fleet.keepers[2].key] if "replace" in sys.argv else ["add"]), address, "--wait", "25s")
    except RuntimeError as failure:
        said = str(failure)
    after = count_kept()
    return after == CHANNELS, f"{after} of {CHANNELS} channels are still kept; the command said {said.strip().splitlines()[-1].rpartition('skein: ')[2][:130]!r}"


launch(case)
