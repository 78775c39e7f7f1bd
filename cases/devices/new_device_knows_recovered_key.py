#!/usr/bin/env python3
"""Ann's message reaches Bob, and she discards the channel before his receipt comes. She joins again, and her retry finds the message. A copy of her folder then becomes a second device, and retries too.
Right (docs/devices.md): a key that the folder saved before the copy gives its message. With `control` the receipt comes first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    ann, bob = net.members(2)
    if "control" not in sys.argv:
        net.cut("receipts", [bob], [ann], one_way=True)
    first = ann.send("only once", "key")
    until(lambda: bob.has(first), 10), ann.state(first, 1), ann.ok("DELETE", "?discard=true"), net.heal("receipts")
    ann.join(bob), until(lambda: ann.has(first) and ann.post("only once", "key")[1].get("already_sent"), 30), ann.state(first, 20), sleep(3), ann.kill()
    tablet = Node(net)
    shutil.copytree(ann.dir, tablet.dir), ann.start(), tablet.new_device().start().join(bob)
    return posted_once([bob], "only once", first, until(lambda: tablet.post("only once", "key")[1].get("id"), 30), seconds=10)

launch(case)
