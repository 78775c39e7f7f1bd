#!/usr/bin/env python3
"""All members keep 5 s of history. One goes offline with an unsent message, and keeps what that cites. The others talk on, in 270 bursts
(a burst ends with a minute's pause, or as here with a restart). A member joins from now. Then the absent one returns.

Right: the newcomer gets that message and the talk that follows it at once, and reports no gap: nothing since its start is lost (R1, R2).
With `control` the talk is one burst. With `keep` nobody has a limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
def case(net):
    limits = {} if "keep" in sys.argv else dict(retain_seconds=5)
    a = Node(net).start().create(**limits)
    b, away = (Node(net).start().join(a, **limits) for _ in range(2))
    linked([a, b, away]), chatter(a, 300 if "keep" in sys.argv else 5, readers=[b, away], rate=8), sleep(3)
    a.send("the last that it reads"), sleep(1), away.ok("POST", "/pause")
    said = away.send("written offline")
    for i in range(270):
        if "control" not in sys.argv:
            a.proc.terminate(), a.proc.wait(), a.start()
        last = [a.send(f"talk {i}") for _ in range(3)][-1]
    assert a.state(last, 60) == "confirmed"
    sleep(10)
    n = Node(net).start().join(b, from_now=True)
    n.ok("POST", "/sync?wait=30", timeout=40), chatter(a, 1, readers=[n])
    away.ok("POST", "/resume")
    assert until(lambda: a.state(said) == "confirmed", 40)
    began, after = now(), a.send("and now")
    came = until(lambda: n.state(after) == "confirmed", 80)
    took, s = now() - began, n.status()
    late = sum(m.get("late", False) for m in n.log())
    return came and took < 10 and not s["gaps"] and late < 5, f"the next message {'came' if came else 'had not come'} after {took:.1f} s; gaps={s['gaps']}; {late} late; {n.brief()}"

launch(case, 330)
