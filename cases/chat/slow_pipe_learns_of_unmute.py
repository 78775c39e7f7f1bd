#!/usr/bin/env python3
"""A script's folder knows that it is muted, and a moderator gives the role back. The script then runs `echo LINE | skein chat` four times. Each run gets its first answer after 3.5 s, as through a slow proxy.
Right (docs/abuse.md: giving a role back ends a mute; --wait is 30 s): at least the last run sends its line, as it did on that network before the mute. With `control` the answer comes after 1 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    (ann, _), host = club(net, 2), Node(net)
    def chat(delay):
        net.isolate("slow", host), (timer := threading.Timer(delay, net.heal, ["slow"])).start()
        command = [net.binary, "chat", "--dir", host.dir, "--listen", host.ip + ":7000", ann.invite()]
        done = net.inside(host.ns, lambda: subprocess.run(command, input="build passed\n", text=True, capture_output=True))
        timer.join()
        return done.returncode
    slow = 1 if CONTROL else 3.5
    if chat(slow) or not until(ann.ids, 5):
        raise RuntimeError("the first line was not sent")
    host.key = ann.log()[-1]["author"]
    if set_role(ann, host, "reader", keep=[]) != 204 or chat(0) != 1 or set_role(ann, host, "writer", keep=[]) != 204:
        raise RuntimeError("the mute did not come and go")
    statuses = [chat(slow) for _ in range(4)]
    return statuses[-1] == 0, f"after the mute has ended, the runs exit with {statuses}"

launch(case)
