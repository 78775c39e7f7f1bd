#!/usr/bin/env python3
"""Two idle members' volumes are frozen, as for a snapshot. The app of one then calls Sleep, and that of the other, which sleeps, calls Wake.
Right: both calls return, and both apps can still read. With `control` the volumes are not frozen."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    author, members, answers = Node(net).start().create(), {"sleep": Node(net), "wake": Node(net)}, {}
    for n in members.values():
        sh("truncate", "-s", "64M", n.dir + ".img"), sh("mkfs.ext4", "-q", n.dir + ".img"), os.mkdir(n.dir)
        sh("mount", "-o", "loop", n.dir + ".img", n.dir), n.start().join(author)
    chatter(author, 5, readers=members.values()), members["wake"].ok("POST", "/v1/node/sleep"), sleep(15)
    for call, n in members.items():
        frozen = "control" not in sys.argv
        frozen and sh("fsfreeze", "--freeze", n.dir)
        try:
            answers[call] = n.call("POST", "/v1/node/" + call, timeout=15)[0], n.call("GET", "/messages", timeout=5)[0]
        finally:
            frozen and sh("fsfreeze", "--unfreeze", n.dir)
    return set(answers.values()) == {(204, 200)}, f"the call and a read gave {answers}, where 0 is no answer"

launch(case)
