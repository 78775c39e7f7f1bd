#!/usr/bin/env python3
"""A node's log has a damaged record that nobody holds, and the app gives it up, so the node cuts its log there. The disk is slow (syncs of 0.3 s).
Meanwhile the app answers an earlier message, which is whole, and is in the log before and after the cut.
Right: the send works, or gets an error that says to retry. It never gets 409 `unknown_answer`, "the node lacks that message".
With `control` nothing is given up. Needs strace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    author, node = net.members(2)
    question = author.send("question")
    chatter(author, 200, 60000, [node], 100)
    chatter(author, 1, 20, [node]), author.send("to be damaged"), sleep(.5), chatter(author, 3, 20, [node]), sleep(2)
    author.kill(), node.kill(), damage(node.file("*.log"), "to be damaged"), node.start()
    Node(net).start().join(node, from_now=True)
    if not until(lambda: node.status()["missing"], 90, 1):
        raise RuntimeError("nothing was reported missing")
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(node.proc.pid), "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=300000"])
    sleep(1)
    replies, end = collections.Counter(), now() + 12
    def answer(i):
        status, reply = node.call("POST", f"/messages?answers={question}", b"answer", {"Idempotency-Key": f"a{i}"})
        replies[status, reply.get("code")] += 1
    if "control" not in sys.argv:
        net.spawn(node.ok, "POST", "/give-up")
    threads = []
    while now() < end:
        threads.append(net.spawn(answer, len(threads))), sleep(.2)
    [t.join() for t in threads], tracer.terminate(), tracer.wait()
    return not replies[409, "unknown_answer"], f"replies to the answers: {dict(+replies)}; afterwards the question is {node.state(question)}"

launch(case)
