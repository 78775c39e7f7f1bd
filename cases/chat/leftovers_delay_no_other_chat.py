#!/usr/bin/env python3
"""Six pipes at once saved a line each while the network was down. It is back, and the team has one other member. A pipe sends another line to the team,
and just after it a pipe with --wait 5s sends one to another channel, whose member is in reach. Right (cli.md: a pipe waits up to --wait before it reads
the input, and as long again after it): that second pipe ends within 15 s. With `control` the six pipes had nothing to send."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host, env = Node(net), {**os.environ, "HOME": net.folder + "/home", "XDG_CONFIG_HOME": net.folder + "/home/config"}
    def pipe(text, *more):
        p = net.inside(host.ns, lambda: subprocess.Popen([net.binary, "chat", *more], env=env, text=True,
                                                         stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
        p.stdin.write(text), p.stdin.close()
        return p
    team, alerts = (Node(net).start().create(name=name).invite() for name in ("team", "alerts"))
    net.isolate("down", host)
    [p.wait() for p in [pipe("" if "control" in sys.argv else f"job {i} done\n", "--wait", "4s", team) for i in range(6)]]
    net.heal("down")
    first = pipe("all done\n", team)
    sleep(0.5)
    began, second = now(), pipe("disk full\n", "--wait", "5s", alerts)
    second.wait(150)
    took = now() - began
    first.wait(150)
    return took < 15, f"the other channel's pipe exits {second.returncode} after {took:.1f} s, and noted {len(second.stderr.readlines())} lines"

launch(case)
