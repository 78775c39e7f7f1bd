#!/usr/bin/env python3
"""A script posts with `echo TEXT | skein chat`. It has been banned unheard, so its line is void, and the chat says to send it again once it may write.
The ban is lifted, and the script sends the line again until the exit status is 0.
Right (docs/cli.md, Pipes; B3): a run whose line is confirmed and shown exits 0, so the others show the line once. With `control` it is a mute, and no ban."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    ann, script = Node(net).start().create(owner_key=OWNER), Node(net)
    invite = ann.invite()
    def chat(line):
        command = [net.binary, "chat", "--dir", script.dir, "--listen", script.ip + ":7000", "--name", "ci", invite]
        result = net.inside(script.ns, lambda: subprocess.run(command, input=line + "\n", text=True, capture_output=True, timeout=100))
        print(f"--- {line!r}: exit {result.returncode}\n{result.stdout}{result.stderr}")
        return result
    assert chat("build passed").returncode == 0, "the first line was not confirmed"
    script.key = [m for m in ann.log() if "id" in m][0]["author"]
    assert set_role(ann, script, "reader" if CONTROL else "none", keep=[]) == 204
    net.isolate("down", script), net.spawn(lambda: (sleep(5), net.heal("down")))
    assert "void" in chat("the disk is full").stderr, "the line was not void"
    assert set_role(ann, script, "writer") == 204
    statuses = []
    net.isolate("down", script), net.spawn(lambda: (sleep(0.5), net.heal("down")))  # as on a slow line
    while len(statuses) < 3 and 0 not in statuses:
        statuses.append(chat("the disk is full").returncode)
    shown = sum(b"the disk is full" in base64.b64decode(m.get("payload", "")) for m in ann.log())
    return shown == 1, f"after the lifting the exit statuses are {statuses}, and Ann shows the line {shown} times"

launch(case)
