#!/usr/bin/env python3
"""Each sync takes 4 s at two of three keepers, as on a throttled volume. A phone sends a message a second for 40 s.
Right (docs/feed.md: a keeper "whose disk is only slow still ends steps and syncs"; docs/visits.md): those of the first 15 s are kept by then.
With `control` each sync takes 2.7 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *

SYNC_SECONDS = 2.7 if "control" in sys.argv else float(os.environ.get("SYNC_SECONDS", 4))


def case(net: Net) -> tuple[bool, str]:
    fleet, author = Fleet(net, "--metrics", "127.0.0.1:7001"), Node(net).start().create()
    fleet.attach(author)
    assert kept(author, author.send("before"))
    for keeper in fleet.keepers[:2]:
        subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(keeper.proc.pid), "-e", "trace=fsync,fdatasync,syncfs",
                          "-e", f"inject=fsync,fdatasync,syncfs:delay_enter={int(SYNC_SECONDS * 1e6)}"])
    ids = [(sleep(1), author.send(f"line {i}"))[1] for i in range(40)]
    count = sum(bool(author.ok("GET", f"/messages/{id}").get("kept")) for id in ids)
    stored = [int(metric(keeper, "messages_total")) - 1 for keeper in fleet.keepers]
    began = now()
    drained = until(lambda: kept(author, ids[-1]), 40)
    return count >= 15, f"{count} of 40 messages are kept, and the keepers have stored {stored}; " + (
        f"the last is kept {now() - began:.0f} s after the writing" if drained else "40 s after the writing the last is still not kept")


launch(case)
