#!/usr/bin/env python3
"""A node is backed up, joins a channel, and sends under a key. Its clock is 45 s fast. It dies, and the backup is restored on a machine
whose clock is right. That joins again, gets the message back, and retries.
Right: the retry returns the first ID, or is refused as in doubt. It does not post twice (E7).
control: both clocks are right."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from clock import shift_clock

def case(net):
    a, b = Node(net).start(), Node(net).start().create()
    "control" in sys.argv or shift_clock(a.proc, 45)
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar"))
    a.join(b), linked([a, b])
    assert a.state(first := a.send("pay Bob 10", "order-17"), 30) == "confirmed"
    a.kill(), shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", a.dir)
    a.start().join(b)
    assert until(lambda: a.has(first), 30)
    status, reply = until(lambda: (r := a.post("pay Bob 10", "order-17"))[0] != 429 and r, 90)
    sleep(2)
    return len(b.log()) == 1, f"the retry gave {status} and {'the first ID' if reply.get('id') == first else reply}; B has {len(b.log())} message(s)"

launch(case)
