#!/usr/bin/env python3
"""The file `token` ends in a line break, as after `echo SECRET > token` or a save in an editor. The node and `skein status` take it.
Right (cli.md: "Files with a key, an invite or the token may have any line ends"): both examples store a message. With `control` there is no line break.
The checkout is SKEIN_SRC, or the current folder."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    me = Node(net).start().create()
    id = me.send("hello")
    me.kill()
    with open(me.dir + "/token", "a") as f:
        f.write("" if "control" in sys.argv else "\n")
    me.start(), net.inside(me.ns, lambda: sh(net.binary, "status", "--dir", me.dir))
    source, said = os.path.join(os.environ.get("SKEIN_SRC", "."), "examples/"), {}
    for name, *args in (("inbox/inbox.py", me.dir + ".1", "follow"), ("exactly-once/archive.py", me.channel, me.dir + ".2")):
        r = net.inside(me.ns, lambda: subprocess.run(["timeout", "4", sys.executable, source + name, me.dir, *args], text=True, capture_output=True))
        said[name] = "works" if id in r.stdout else r.stderr.strip().splitlines()[-1].replace(me.token, "TOKEN")
    return set(said.values()) == {"works"}, str(said)

launch(case)
