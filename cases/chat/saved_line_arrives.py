#!/usr/bin/env python3
"""While a chat is open in one channel, a user pipes a line into `skein chat INVITE` of another, whose other member is off. The line is saved,
and the manual says not to send it again. Later, with no chat open and the member back, the user runs the same command twice, and then --channel.
Right: the line arrives. With `control` the first chat was closed before the line was saved."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

import re

def setting(net):
    host, env = Node(net), {**os.environ, "HOME": net.folder + "/home", "XDG_CONFIG_HOME": net.folder + "/home/config"}
    chat = lambda *more: net.inside(host.ns, lambda: subprocess.Popen([net.binary, "chat", "--name", "ann", "--wait", "5s", *more], env=env, text=True,
                                                                      stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
    team, family = Node(net).start().create(name="team"), Node(net).start().create(name="family")
    return chat, team, family

has = lambda node, text: any(text.encode() in base64.b64decode(m["payload"]) for m in node.log())

def case(net):
    chat, team, family = setting(net)
    invite = family.invite()
    first = chat(team.invite())
    first.stderr.readline()
    if "control" in sys.argv:
        first.communicate("", 60)
    family.kill()
    said = chat(invite).communicate("home at six\n", 60)[1]
    if "saved but not yet confirmed" not in said:
        raise RuntimeError(said)
    if first.returncode is None:
        first.communicate("", 60)
    family.start()
    codes = []
    for more in [invite], [invite], ["--channel", "family"]:
        again = chat(*more)
        sleep(4), again.communicate("", 60), codes.append(again.returncode)
    return has(family, "home at six"), f"after three more runs in that channel, which exit {codes}, the saved line has arrived: {has(family, 'home at six')}"

launch(case)
