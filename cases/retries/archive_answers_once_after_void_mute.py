#!/usr/bin/env python3
"""examples/exactly-once/archive.py answers a ping. A moderator who is offline mutes it, which voids the pong. Online again, she keeps the pong with a second call, as
docs/abuse.md allows, and lifts the mute. Right (its first lines; E8): the ping has one pong. With `control` she does not keep it. The checkout is SKEIN_SRC, or the current folder."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    ann, bot, cat = club(net, 3)
    command = [sys.executable, os.environ.get("SKEIN_SRC", ".") + "/examples/exactly-once/archive.py", bot.dir, bot.channel, net.folder + "/db"]
    net.inside(bot.ns, lambda: subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    pongs = lambda: [m for m in cat.log() if m.get("author") == bot.key and not m.get("void")]
    ann.ok("POST", "/v1/node/sleep"), cat.send("ping")
    first, = until(pongs, 20)
    assert set_role(ann, bot, "reader", keep=[]) == 204
    ann.ok("POST", "/v1/node/wake")
    assert until(lambda: not pongs() and ann.has(first["id"]), 20)
    sleep(2)
    assert CONTROL or set_role(ann, bot, "reader", keep=[first["post"]]) == 204 and until(pongs, 10)
    sleep(2)
    assert set_role(ann, bot, "writer") == 204
    sleep(2), cat.send("hello"), sleep(5)
    return len(pongs()) == 1, f"the ping has {len(pongs())} pongs that stand"

launch(case)
