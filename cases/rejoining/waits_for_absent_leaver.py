#!/usr/bin/env python3
"""A sends under a key, and B confirms it. The phone of B sleeps, and B writes "bye" and leaves. A leaves too. B wakes: A deletes its copy, and B
keeps the whole log, since "bye" is unconfirmed. B joins again, and sleeps for up to 70 s. Meanwhile A joins again, with a newcomer as its neighbour, and repeats its send.
Right: the repeat is refused until B is back, and then returns the first ID. With `control` B stays awake."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    invite = b.invite()
    chatter(a, 5, readers=[b])
    first = a.send("pay Bob 10", "order-17")
    assert a.state(first, 30) == "confirmed"
    b.ok("POST", "/v1/node/sleep"), b.send("bye"), b.ok("DELETE", "")
    a.ok("DELETE", ""), b.ok("POST", "/v1/node/wake")
    assert until(lambda: not a.ok("GET", "/v1/node")["leaving"], 60), "A did not delete its copy"
    b.join(invite), sleep(2)  # it finds its log as it was
    assert b.has(first)
    if "control" not in sys.argv:
        b.ok("POST", "/v1/node/sleep")
    a.join(invite)
    linked([a, Node(net).start().join(a)])
    repeat = lambda: a.post("pay Bob 10", "order-17")[1].get("id")
    again = until(repeat, 70, 0.5)
    b.ok("POST", "/v1/node/wake")
    again = again or until(repeat, 40, 0.5)
    assert again and until(lambda: b.has(again), 60), f"the repeat did not reach B: {a.brief()}"
    copies = sum(base64.b64decode(m["payload"]) == b"pay Bob 10" for m in b.log())
    return again == first and copies == 1, f"the first send gave {first[:10]}, the repeat {again[:10]}; B has the text {copies} time(s)"

launch(case, 150)
