#!/usr/bin/env python3
"""Two chat folders have the team's channel, since two chats once ran at once, and only the second has "alerts". Nothing is unsent and no chat is open. Twenty times,
two jobs pipe a line at the same moment: one with --channel team and one with --channel alerts. Right (cli.md: a second chat at the same time takes the second folder):
all exit 0, and both channels get twenty lines. With `control` the jobs run one after the other."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host, env = Node(net), {**os.environ, "HOME": net.folder + "/home", "XDG_CONFIG_HOME": net.folder + "/home/config"}
    def chat(text, *more):
        p = net.inside(host.ns, lambda: subprocess.Popen([net.binary, "chat", *more], env=env, text=True,
                                                         stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
        if text is not None:
            p.stdin.write(text), p.stdin.close()
        return p
    team, alerts = (Node(net).start().create(name=name) for name in ("team", "alerts"))
    [Node(net).start().join(n) for n in (team, team, alerts, alerts)]
    first = chat(None, team.invite())
    first.stderr.readline()
    if any(chat("", n.invite()).wait() for n in (team, alerts)) or first.stdin.close() or first.wait():
        raise RuntimeError("the folders were not set up")
    failed = []
    for i in range(20):
        jobs = []
        for name in ("team", "alerts"):
            jobs.append(chat(f"line {i}\n", "--channel", name))
            "control" in sys.argv and jobs[-1].wait()
        failed += [p.stderr.read().strip() for p in jobs if p.wait()]
    return not failed, f"{len(failed)} of 40 pipes failed; team has {len(team.log())} lines and alerts {len(alerts.log())}; {failed[:1]}"

launch(case)
