#!/usr/bin/env python3
"""A member sends under a key. At its next start a bad sector in its log (EIO, by strace) has the channel set aside, and the app discards it, as the page's banner offers. Its outbox files
are whole. It joins again from now, and retries. Right (storage.md, Joining again: the keys of the last 10,000 confirmed messages work, "in the log or not"): the retry returns the first ID.
With `control` no read fails, so the channel is open when it is discarded."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    b, a = net.members(2)
    assert a.state(first := a.send("pay 10", "order-17"), 30) == "confirmed"
    chatter(b, 5, readers=[a], rate=5), sleep(2), a.proc.terminate(), a.proc.wait()
    if "control" not in sys.argv:
        with open(wrapper := net.folder + "/faulty", "w") as f:
            f.write(f'#!/bin/sh\nexec strace -f -qq -o /dev/null -P {a.file("*.log")} -e trace=pread64,read -e inject=pread64,read:error=EIO {net.binary} "$@"\n')
        os.chmod(wrapper, 0o700)
        net.binary = wrapper
    a.start()
    assert bool(a.ok("GET", "/v1/node")["set_aside"]) != ("control" in sys.argv)
    a.ok("DELETE", "?discard=true")
    if "control" not in sys.argv:  # the bad sector went with the file
        os.kill(int(sh("cat", f"/proc/{a.proc.pid}/task/{a.proc.pid}/children")), signal.SIGTERM), a.proc.wait()
        net.binary = os.path.abspath(sys.argv[1])
        a.start()
    a.join(b, from_now=True)
    again = until(lambda: a.post("pay 10", "order-17")[1].get("id"), 60)
    until(lambda: b.has(again), 20)
    return again == first, f"the other member has the text {sum(base64.b64decode(m['payload']) == b'pay 10' for m in b.log())} time(s)"

launch(case)
