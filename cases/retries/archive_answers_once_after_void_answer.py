#!/usr/bin/env python3
"""examples/exactly-once/archive.py runs beside a node that is stopped for a while, several times. Meanwhile a moderator mutes it by mistake, lifts that, and only then
sends a ping. The node returns at 20% loss. Right (its first lines; E8): each ping is answered once. With `control` nobody is muted. The checkout is SKEIN_SRC, or the current folder."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    ann, bot = club(net, 2)
    command = [sys.executable, os.environ.get("SKEIN_SRC", ".") + "/examples/exactly-once/archive.py", bot.dir, bot.channel, net.folder + "/db"]
    net.inside(bot.ns, lambda: subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=open(net.folder + "/errors", "w")))
    pongs = lambda: [m for m in ann.log() if m.get("author") == bot.key]
    net.loss(20)
    for i in range(20):
        bot.kill()
        assert CONTROL or set_role(ann, bot, "reader", keep=[]) == set_role(ann, bot, "writer", keep=[]) == 204
        ann.send("ping"), bot.start(), until(lambda: len(pongs()) > i, 4), bot.call("POST", "/sync?wait=5")
    net.loss(0), until(lambda: len(pongs()) == 20, 10)
    void, refused = sum(bool(m.get("void")) for m in pongs()), open(net.folder + "/errors").read().count("no pong")
    return len(pongs()) - void == 20, f"20 pings have {len(pongs()) - void} pongs; {void} more are void, and {refused} were refused"

launch(case)
