#!/usr/bin/env python3
"""A user has a chat open in the channel team, and has once used a second terminal for the channel family. Now the user pipes a line
into plain `skein chat`, which reopens team whenever no chat is open.
Right (cli.md: with several, choose by --channel; a channel that is open in another chat needs its invite): the line goes to team, or the command
is refused. It never goes to family. With `control` the first chat has been closed."""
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
    first = chat(team.invite())
    first.stderr.readline()
    chat(family.invite()).communicate("hello family\n", 60)
    if "control" in sys.argv:
        first.communicate("", 60)
    second = chat()
    said = second.communicate("for the team only\n", 60)[1]
    sleep(2)
    return not has(family, "team only"), f"exit {second.returncode}; the team has the line: {has(team, 'team only')}; the family has it: {has(family, 'team only')}; {said.splitlines()[0]!r}"

launch(case)
