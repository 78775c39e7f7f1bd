#!/usr/bin/env python3
"""Bob's disk is full for a moment, and says so at the sync, as NFS and thin volumes do. He types a line meanwhile, quits, makes room and opens the chat again.
If it has said that the line was not sent, he types it again.
Right (G2, "line N was not sent" is exact; D8, "on a full disk sends fail and change nothing"): Ann gets it once. With `control` the write is what fails.
With `hup` he closes the terminal instead. Needs strace and tmux."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from terminal import *

CONTROL = "control" in sys.argv

def case(net):
    ann = Node(net).start().create()
    bob = Chat(net).start(ann.invite())
    copies = lambda text: sum(text.encode() in base64.b64decode(m["payload"]) for m in ann.log())
    bob.type("hello"), until(lambda: copies("hello"), 20), sleep(5)
    pid = sh("pgrep", "-P", bob.tmux("display", "-p", "#{pane_pid}").strip()).strip()
    calls = "pwrite64,fallocate" if CONTROL else "fsync,fdatasync"
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=" + calls, "-e", f"inject={calls}:error=ENOSPC", "-p", pid])
    sleep(1), bob.type("pay Cat 100")
    note = bob.expect(r"line 2 .*")
    os.kill(int(pid), signal.SIGHUP) if "hup" in sys.argv else bob.type("/quit")
    bob.expect("exit status", 40), tracer.wait(), bob.start(), sleep(3)
    if "was not sent" in note:
        bob.type("pay Cat 100")
    until(lambda: copies("pay Cat") > 1, 10)
    return copies("pay Cat") == 1, f"the chat said {note[:70]!r}; Ann has the line {copies('pay Cat')} times"

launch(case, 175)
