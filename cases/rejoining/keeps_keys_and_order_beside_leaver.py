#!/usr/bin/env python3
"""No fault. A sends under a key, and B confirms it. The phone of B sleeps, and B writes "bye" and leaves. A leaves too. B wakes: A deletes its copy, and B
keeps the whole log, since "bye" is unconfirmed. B joins again. Then A does, repeats its send and writes a new message.
Right: the repeat returns the first ID, and no log has the new message before the earlier ones of A.
With `control` B does not leave. With `asleep` B sleeps for 3 s while A joins."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    control, (a, b) = "control" in sys.argv, net.members(2)
    invite = b.invite()
    chatter(a, 5, readers=[b])
    first = a.send("pay Bob 10", "order-17")
    assert a.state(first, 30) == "confirmed"
    b.ok("POST", "/v1/node/sleep"), b.send("bye")
    if not control:
        b.ok("DELETE", "")
    a.ok("DELETE", ""), b.ok("POST", "/v1/node/wake")
    assert until(lambda: not a.ok("GET", "/v1/node")["leaving"], 60), "A did not delete its copy"
    b.join(invite), sleep(2)  # it finds its log as it was
    assert b.has(first)
    if "asleep" in sys.argv:  # for 3 s, which shows the order too
        b.ok("POST", "/v1/node/sleep"), net.spawn(lambda: (sleep(3), b.ok("POST", "/v1/node/wake")))
    a.join(invite)
    again = until(lambda: a.post("pay Bob 10", "order-17")[1].get("id"), 60)
    new = a.send("cancel that payment")
    assert until(lambda: all(n.has(i) for n in (a, b) for i in (first, new)), 60), a.brief()
    copies = sum(base64.b64decode(m["payload"]) == b"pay Bob 10" for m in b.log())
    ids, late = a.ids(), sum(bool(m.get("late")) for m in a.log())
    ordered = ids.index(first) < ids.index(new)
    return again == first and copies == 1 and ordered, (f"the first send gave {first[:10]}, the repeat {again[:10]}; B has the text {copies} time(s); "
        f"A's log: {[base64.b64decode(m['payload']).decode()[:10] for m in a.log()]}, {late} marked late")

launch(case)
