#!/usr/bin/env python3
"""A member has only ever read. At one start, one system call fails with EIO: the open of `channels/ID.sent`, which does not exist. Then it is restarted on a
sound disk, while one of the two other members is away.
Right ("Only a missing file, a short file or a bad checksum is damage"): nothing is reported lost, and it can send. With `control` no call fails. Needs strace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b, c = net.members(3)
    chatter(b, 5, readers=[a, c]), sleep(2)
    for n in (a, c):
        n.proc.terminate(), n.proc.wait()
    fault = [] if "control" in sys.argv else ["-e", "inject=openat:error=EIO"]
    run = net.inside(a.ns, lambda: subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-P", f"{a.dir}/channels/{a.channel}.sent", "-e", "trace=openat", *fault,
        net.binary, "node", "--dir", a.dir, "--listen", a.ip + ":7000"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, start_new_session=True))
    run.stdout.readline(), sleep(3), os.killpg(run.pid, signal.SIGKILL), run.wait(), sleep(1), a.start()
    sent = until(lambda: a.post("hello", "key")[0] == 200, 60, 1)
    s = a.status()
    return sent and not s["outbox_lost"], f"outbox_lost={s['outbox_lost']} recovering={s['recovering']!r}; a send {'worked' if sent else 'is still refused after 60 s'}"

launch(case)
