#!/usr/bin/env python3
"""`skein chat --channel ops` is open in the default folder. In another terminal the user runs `skein chat --channel lunch`.
Right (cli.md at c127f9f: "A second chat at the same time takes skein/chat-2"; "--channel NAME, which also creates one of that name"): it creates "lunch".
With `control` the first chat has been closed."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host, env = Node(net), {**os.environ, "HOME": net.folder, "XDG_CONFIG_HOME": net.folder}
    chat = lambda *more: net.inside(host.ns, lambda: subprocess.Popen([net.binary, "chat", *more], env=env, text=True, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE))
    first = chat("--channel", "ops", "--follow")
    first.stderr.readline()
    if "control" in sys.argv:
        first.terminate(), first.wait()
    second = chat("--channel", "lunch")
    said = second.communicate(timeout=60)[1]
    return second.returncode == 0, f"exit {second.returncode}: {said.splitlines()[0]}"

launch(case)
