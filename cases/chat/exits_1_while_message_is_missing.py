#!/usr/bin/env python3
"""Bob's chat returns after the others have trimmed what it missed, so a message is missing and all later ones wait. He pipes in a line, with `--wait 60s`.
Right (G1; docs/cli.md, of `echo … | skein chat` too: "The exit status is 1 if … a message is missing"): a chat that has reported one exits 1.
With `control` the pipe is empty."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

CONTROL = "control" in sys.argv

def case(net):
    rest, bob = net.members(2), Node(net)
    for n in rest:
        n.join(n, retain_bytes=100_000)
    invite = rest[0].invite()
    chat = lambda text: net.inside(bob.ns, lambda: subprocess.run([net.binary, "chat", "--dir", bob.dir, "--wait", "60s", invite], input=text, text=True, capture_output=True))
    rest[0].send("hello"), sleep(1)
    assert chat("here\n").returncode == 0
    chatter(rest[0], 1000, 300, rest[1:], rate=200)
    assert until(lambda: all(n.status()["floor"] for n in rest), 30)
    r = chat("" if CONTROL else "build passed\n")
    assert "is missing" in r.stderr and "no longer" not in r.stderr, r.stderr
    return r.returncode == 1, f"exit status {r.returncode}, with {len(r.stdout.splitlines())} lines shown; it said {[l for l in r.stderr.splitlines() if 'missing' in l or 'error' in l]}"

launch(case, 175)
