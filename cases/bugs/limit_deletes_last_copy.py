#!/usr/bin/env python3
"""Three members, of which one is off and one keeps 20 s of history. The third sends a message, which is confirmed, and goes for good.
The first returns once the message has expired at the second.
Right: the member that stayed and reconnected gets the confirmed message. With `control` nobody has a limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    author, holder, absent = nodes = net.members(3)
    if "control" not in sys.argv:
        holder.join(author, retain_seconds=20)
    chatter(author, 1, readers=nodes), absent.kill()
    id = author.send("the door code is 4711")
    if author.state(id, wait=30) != "confirmed" or not holder.has(id):
        raise RuntimeError("the message was not confirmed")
    author.kill(), until(lambda: not holder.has(id), 30, 1), absent.start(), linked([holder, absent])
    until(lambda: absent.has(id) or absent.status()["missing"], 70, 1)
    return absent.has(id), f"the member that returned {'has' if absent.has(id) else 'lacks'} the confirmed message; {absent.brief()}"

launch(case)
