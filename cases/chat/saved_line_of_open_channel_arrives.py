#!/usr/bin/env python3
"""While a chat is open, its user pipes a line into `skein chat INVITE` of the same channel, as the manual says to. The network is down, so the line is saved,
and the manual says not to send it again. Later, with no chat open and the network back, the user runs the same command twice, and then with no arguments.
Right: the line arrives. With `control` the first chat was closed before the line was saved."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host, env = Node(net), {**os.environ, "HOME": net.folder + "/home", "XDG_CONFIG_HOME": net.folder + "/home/config"}
    chat = lambda *more: net.inside(host.ns, lambda: subprocess.Popen([net.binary, "chat", "--name", "ann", "--wait", "5s", *more], env=env, text=True,
                                                                      stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
    team = Node(net).start().create(name="team")
    invite = team.invite()
    first = chat(invite)
    first.stderr.readline()
    if "control" in sys.argv:
        first.communicate("", 60)
    net.isolate("down", host)
    said = chat(invite).communicate("build passed\n", 60)[1]
    if "saved but not yet confirmed" not in said:
        raise RuntimeError(said)
    if first.returncode is None:
        first.communicate("", 60)
    net.heal("down")
    codes = []
    for more in [invite], [invite], []:
        again = chat(*more)
        sleep(4), again.communicate("", 60), codes.append(again.returncode)
    arrived = any(b"build passed" in base64.b64decode(m["payload"]) for m in team.log())
    return arrived, f"after three more runs in that channel, which exit {codes}, the saved line has arrived: {arrived}; the pipe had said {said.strip().splitlines()[-1]!r}"

launch(case)
