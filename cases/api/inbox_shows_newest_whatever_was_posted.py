#!/usr/bin/env python3
"""A member posts a text of 2,000 opening brackets. Another runs `inbox.py newest`.
Right (examples/inbox/inbox.py): it prints the channel's newest messages. With `control` the text has 200."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *

INBOX = os.path.join(WEB, "..", "examples", "inbox", "inbox.py")


def case(net):
    site = Site(net)
    ann = Native(net).start().create().keep(site)
    for text in "[" * (200 if "control" in sys.argv else 2000), "the last word":
        ann.ok("GET", f"/messages/{ann.send(text)}?wait=10&until=kept")
    run = subprocess.run([sys.executable, INBOX, ann.dir, net.folder + "/inbox.db", "newest", ann.channel], capture_output=True, text=True)
    return "the last word" in run.stdout, f"it exited {run.returncode}, printed {len(run.stdout.splitlines())} lines, and said {run.stderr.strip().splitlines()[-1:]}"


build(), launch(case)
