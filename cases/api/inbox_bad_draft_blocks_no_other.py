#!/usr/bin/env python3
"""An inbox.py user answers a message with an ID that was pasted with a space before it (`name`: writes to a channel by its name, "café", by mistake).
Then the user writes a good draft to another channel, and restarts inbox.py.
Right: the good draft is sent. The first is sent or refused. With `control` the ID has no space. The checkout is SKEIN_SRC, or the current folder."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    me, peer = net.members(2)
    first, question = me.channel, peer.send("question")
    assert until(lambda: me.has(question), 10)
    peer.join(me.create())
    inbox = [sys.executable, os.path.join(os.environ.get("SKEIN_SRC", "."), "examples/inbox/inbox.py"), me.dir, me.dir + ".db"]
    if "name" in sys.argv:
        sh(*inbox, "say", "café", "hello")
    else:
        sh(*inbox, "say", first, "answer", ("" if "control" in sys.argv else " ") + question)
    sh(*inbox, "say", me.channel, "good")
    for run in range(2):
        with open(me.dir + ".inbox", "w") as err:
            p = net.inside(me.ns, lambda: subprocess.Popen(inbox + ["follow"], stdout=subprocess.DEVNULL, stderr=err))
        got = until(peer.log, 10)
        p.kill()
    return bool(got), f"the good draft arrived: {bool(got)}; inbox.py said last: {open(me.dir + '.inbox').read().splitlines()[-1:]}"

launch(case)
