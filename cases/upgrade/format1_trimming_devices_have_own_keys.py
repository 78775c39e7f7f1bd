#!/usr/bin/env python3
"""One person has two devices with one key, both in a channel since the first release, and both with a limit on history. After the upgrade each
sends "ok" under the idempotency key 1. Right: keys are private to a folder, so both messages are sent. With `control` the devices have no limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    limit = {} if "control" in sys.argv else {"retain_bytes": 64 << 20}
    reader, phone, laptop = Node(net).start().create(), Node(net).start(), Node(net)
    # The first release's command has no --key-file. This is what Options.Key stores.
    os.mkdir(laptop.dir, 0o700), shutil.copy(os.path.join(phone.dir, "key"), laptop.dir), laptop.start()
    assert phone.key == laptop.key
    phone.join(reader, **limit), laptop.join(reader, **limit), sleep(3)
    net.binary = new
    for n in (reader, phone, laptop):
        n.proc.terminate(), n.proc.wait(), n.start()
    first = phone.send("ok", "1")
    assert until(lambda: laptop.has(first) and reader.has(first), 40), "the devices did not meet"
    second = laptop.send("ok", "1")
    until(lambda: len(reader.log()) == 2, 10)
    count, whose = len(reader.log()), "the phone's" if second == first else "a new"
    return second != first and count == 2, f"the laptop's send returned {whose} ID; the reader has {count} of 2"

launch(case, 150)
