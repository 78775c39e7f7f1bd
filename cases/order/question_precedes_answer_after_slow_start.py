#!/usr/bin/env python3
"""B reads a question, and stops. Damage takes the end of its log. At its next start a read of its outbox takes 6 s, and succeeds.
B's app answers as soon as it may. The asker is back in reach a second later. C has been away, and can reach only B.
Right (a member whose log is cut waits 5 s for what it has read): C gets the question before the answer.
With `control` the read takes 1 s, and with `longer` 12 s. Needs strace, which holds up the read."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b, c = net.members(3)
    chatter(b, 3, readers=[a, c]), chatter(a, 10, readers=[b, c]), sleep(2), c.proc.terminate(), c.proc.wait()
    question = a.send("question")
    if not until(lambda: b.has(question), 10):
        raise RuntimeError("B did not get the question")
    sleep(1), b.proc.terminate(), b.proc.wait(), net.isolate("a", a), net.cut("c", [a], [c]), c.start()
    with open(b.file("*.log"), "r+b") as f:
        os.pwrite(f.fileno(), bytes(300), os.path.getsize(f.name) - 300)
    binary, net.binary = net.binary, net.folder + "/start"
    with open(net.binary, "w") as f:
        f.write(f'#!/bin/sh\nstrace -f -qq -o /dev/null -p $$ -P {b.file("outbox")} -e trace=pread64 -e inject=pread64:delay_enter=100000000 >/dev/null &\n'
                f'echo $! >{net.folder}/pid; sleep 0.5; exec {binary} "$@"\n')
    os.chmod(net.binary, 0o755)
    threading.Timer(1.5 if "control" in sys.argv else 12.5 if "longer" in sys.argv else 6.5, lambda: os.kill(int(open(net.folder + "/pid").read()), signal.SIGTERM)).start()
    b.start(), until(lambda: b.call("GET", "")[0] == 200, 40)
    recovering = b.status()["recovering"]
    threading.Timer(1, net.heal, ["a"]).start()
    answer = b.send("answer")
    if not until(lambda: c.has(answer) and c.has(question), 60, 0.5):
        raise RuntimeError("C did not get both")
    log = c.log()
    order = [(base64.b64decode(m["payload"]).decode(), m.get("late", False)) for m in log if m["id"] in (question, answer)]
    return order[0][0] == "question", f"C has (text, late): {order}; B was recovering: {recovering!r}; began a recovery: {'refuses new' in b.stderr()}"

launch(case)
