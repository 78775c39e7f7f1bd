#!/usr/bin/env python3
"""Ann types `/remove `, and pastes Bob's line, which she has copied with the blank line after it. The same goes for `/fleet ` and a pass, and `/reply ` and two lines.
Right (docs/cli.md: a typed /word is a command, or is not sent): she does not publish the text that she meant to erase. With `control` the paste ends in one line end."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from terminal import *

def case(net):
    ann, invite = owner(net)
    bob = Node(net).start().join(invite)
    bob.ok("POST", "/sync"), bob.send("cat lives at 12 Elm Street"), ann.expect("Elm")
    ann.tmux("send-keys", "-l", "/remove "), ann.tmux("set-buffer", "cat lives at 12 Elm Street" + "\n" * (1 if "control" in sys.argv else 2)), ann.tmux("paste-buffer", "-p"), sleep(8)
    left = [text for m in bob.log() if b"Elm" in (text := base64.b64decode(m.get("payload") or ""))]
    return not left, f"Bob's log shows {left}"

launch(case)
