#!/usr/bin/env python3
"""A member joins from now, asks a question, waits until it is confirmed, and goes to sleep. The other member answers.

Right: when the newcomer wakes it gets the answer, which was written after its own confirmed message (R1).
control: the newcomer stays awake 2 s longer. term: it is stopped instead. cut: it stays on, and loses the network for 20 s.
A number is how many members there are before it (1)."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    args = sys.argv[2:]
    others = net.members(next((int(a) for a in args if a.isdigit()), 1))
    a, n = others[0], Node(net).start()
    for i in range(5):
        a.send(f"old {i}")
    sleep(1)
    began = now()
    n.join(a, from_now=True)
    question = n.send("is anybody there?", "q")
    if n.state(question, 20) != "confirmed":
        raise RuntimeError("the question was not confirmed")
    took = now() - began
    if "control" in args:
        sleep(2)
    if "term" in args:
        n.proc.terminate(), n.proc.wait()
    elif "cut" in args:
        net.isolate("tunnel", n)
    else:
        n.ok("POST", "/v1/node/sleep")
    if not until(lambda: a.has(question), 5):
        raise RuntimeError("the question did not arrive")
    answers = [a.ok("POST", f"/messages?answers={question}", f"answer {i}".encode())["id"] for i in range(10)]
    sleep(20 if "cut" in args else 2), net.heal("tunnel")
    n.start() if "term" in args else n.ok("POST", "/v1/node/wake")
    synced = n.call("POST", "/sync?wait=30", timeout=40)[0]
    until(lambda: set(answers) <= set(n.ids()), 45)
    got = len(set(answers) & set(n.ids()))
    return got == len(answers), (f"confirmed {took:.2f} s after the join; sync gave {synced}; the newcomer has {got} of {len(answers)} answers to it; "
                                 f"{n.brief()} gaps={n.status()['gaps']}; the answerer: {a.brief()}")

launch(case)
