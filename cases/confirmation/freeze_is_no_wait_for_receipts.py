#!/usr/bin/env python3
"""Five members. Ann and Bob lose their way to the other three. Ann sends, Bob gets the message, and half a second later Ann's app is frozen for 11 s. Three seconds after she thaws, the way is back.
Right (docs/promises.md: fewer than three holders suffice only once the sender has tried the others for 10 s): Ann has tried them for under 4 s by then, so three others hold the message when it is confirmed.
With `control` she is not frozen, and the way is back after the same 3.5 s of running."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *


def case(net):
    ann, bob, *far = nodes = net.members(5)
    chatter(ann, 3, readers=nodes), sleep(3)
    assert any(n["key"] == bob.key for n in ann.status()["neighbours"]), "Ann has no link to Bob"
    net.cut("split", [ann, bob], far)
    id = ann.send("pay 100")
    sleep(0.5)
    assert bob.has(id) and ann.state(id) == "saved", "Bob lacks the message, or it is confirmed"
    if "control" not in sys.argv:
        ann.proc.send_signal(signal.SIGSTOP), sleep(11), ann.proc.send_signal(signal.SIGCONT)
    thawed = now()
    if ann.state(id, 3) != "confirmed":
        net.heal("split")
        assert ann.state(id, 30) == "confirmed", "the message was never confirmed"
    tried, holders = now() - thawed + 0.5, sum(n.has(id) for n in nodes[1:])
    return holders >= 3 or tried >= 9.5, f"it was confirmed with {holders} holder(s), after Ann had run for {tried:.1f} s"


launch(case)
