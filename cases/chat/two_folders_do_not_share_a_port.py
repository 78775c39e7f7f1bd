#!/usr/bin/env python3
"""A user has two chat folders, since two chats once ran at once. Both have the team's channel, and the second also hosts "family", whose invite has been passed on.
One day the user opens the team's chat with --listen, and closes it. Later the family's chat is opened as before, and a relative joins.
Right (cli.md: a folder listens on the port used last, and an invite works while a member named in it is at its address): the relative's line is confirmed.
With `control` the team's chat is opened with no --listen."""
import os, re, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host, env = Node(net), {**os.environ, "HOME": net.folder + "/home", "XDG_CONFIG_HOME": net.folder + "/home/config"}
    def chat(*more):
        p = net.inside(host.ns, lambda: subprocess.Popen([net.binary, "chat", "--name", "ann", *more], env=env, text=True,
                                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        while " with your key " not in (line := p.stderr.readline()):
            if not line:
                raise RuntimeError("a chat did not start")
        return p
    def invite_of(p):
        return next(line.split()[-1] for line in p.stderr if line.startswith("  skein chat "))
    team = Node(net).start().create(name="team").invite()
    first = chat(team)
    chat(team).communicate("build passed\n", 60)
    family = chat("--channel", "family")
    invite = invite_of(family)
    family.communicate("", 60), first.communicate("", 60)
    chat(*["--listen", ":7777"] * ("control" not in sys.argv), team).communicate("", 60)
    family = chat("--channel", "family")
    same = invite_of(family) == invite
    relative = Node(net).start().join(invite)
    state = relative.state(relative.send("hello"), 30)
    return state == "confirmed", f"the family's invite is {'the same' if same else 'another'}; after up to 30 s the line is {state}; relative: {relative.brief()}"

launch(case)
