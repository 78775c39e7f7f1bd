#!/usr/bin/env python3
"""The network has been down since a user was invited. Beside an open chat, a piped line is saved in a second folder. The chat is closed, and with the network still down the user
pipes in another line, or with `history` asks for all history. Right (`skein chat --help`: the status is 0 only if other members confirmed every line; cli.md: 1
if the history may be incomplete): it exits 1, since nobody is in reach. With `control` no line was left in the second folder."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host, env = Node(net), {**os.environ, "HOME": net.folder + "/home", "XDG_CONFIG_HOME": net.folder + "/home/config"}
    chat = lambda *more: net.inside(host.ns, lambda: subprocess.Popen([net.binary, "chat", "--name", "ann", *more], env=env, text=True,
                                                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
    team = Node(net).start().create(name="team")
    invite = team.invite()
    net.isolate("down", host)
    first = chat(invite)
    first.stderr.readline()
    said = chat("--wait", "2s", invite).communicate("" if "control" in sys.argv else "build passed\n", 60)[1]
    if "control" not in sys.argv and "saved but not yet confirmed" not in said:
        raise RuntimeError(said)
    first.communicate("", 60)
    team.send("news")
    history = "history" in sys.argv
    run = chat(*["--history=-1"] * history, invite)
    out, notes = run.communicate("" if history else "deploy failed\n", 90)
    return run.returncode == 1, f"it exits {run.returncode}; the team has {len(team.log()) - 1} of its lines; it printed {out.splitlines()} and ended with {notes.splitlines()[-2:]}"

launch(case)
