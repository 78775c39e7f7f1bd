#!/usr/bin/env python3
"""Ann pastes two lines into her chat by mistake. The first is sent, and she erases the second with Ctrl-U. On the empty line she types `/ban KEY`.
Right (docs/cli.md: only "in a paste of several lines" is no line a command): Bob is banned, and does not get that line as a message. With `control` the paste has one line."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from terminal import *

def case(net):
    ann, invite = owner(net)
    bob = Node(net).start().join(invite)
    bob.ok("POST", "/sync"), bob.send("spam"), ann.expect("spam")
    ann.tmux("set-buffer", "second" if "control" in sys.argv else "first\nsecond"), ann.tmux("paste-buffer", "-p"), ann.expect("> second")
    ann.tmux("send-keys", "C-u")
    assert until(lambda: "second" not in ann.screen(), 5), "not erased"
    ann.type("/ban " + bob.key[:6])
    posted = lambda: any(b"/ban" in base64.b64decode(m.get("payload") or "") for m in bob.log())
    until(lambda: posted() or bob.status()["role"] == "none", 25), sleep(1)
    return not posted() and bob.status()["role"] == "none", f"Bob's role is {bob.status()['role']}; he got the command as a message: {posted()}"

launch(case)
