#!/usr/bin/env python3
"""Two `skein chat --channel ops` start at the same time, and no such channel exists yet.
Right (cli.md): there is one channel of that name, and the other command is refused. With `control` the second starts 0.5 s later."""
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
    chat, _, _ = setting(net)
    twice = 0
    for _ in range(10):
        chat("--channel", "older").communicate("", 30)
        runs = []
        for _ in range(2):
            runs.append(chat("--channel", "ops", "--wait", "1s"))
            if "control" in sys.argv:
                sleep(0.5)
        sleep(0.5)
        for run in runs:
            run.communicate("", 30)
        twice += len({os.path.basename(p) for p in glob.glob(net.folder + "/home/**/*.settings", recursive=True)}) > 2
        shutil.rmtree(net.folder + "/home")
    return twice == 0, f"{twice} of 10 pairs made two channels named ops"

launch(case)
