#!/usr/bin/env python3
"""While one member is off, B writes and then stops for good. The first of those messages goes bad in the log of A, the only other full holder. A member
from now has the newest. Then the absent member returns.
Right: it calls no message missing that is whole on the disk of A, which is linked. With `control` nothing is damaged."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    b, a, absent = net.members(3)
    chatter(b, 3, readers=[a, absent]), absent.kill()
    doomed = b.send(payload("doomed", 1000))
    assert until(lambda: a.has(doomed), 30)
    sleep(1), chatter(b, 30, 1000, readers=[a], rate=5)
    history = a.ids()[3:]
    recent = Node(net).start().join(b, from_now=True)
    linked([a, b, recent]), sleep(3), chatter(b, 1, readers=[a, recent]), b.kill(), a.kill()
    if "control" not in sys.argv:
        with open(a.file("00000001.log"), "r+b") as f:  # a sector's worth, over the record's head and the start of its text
            os.pwrite(f.fileno(), bytes(512), Stored(f.read()).index(b"doomed") - 400)
    a.start(), absent.start()
    linked([a, recent, absent])
    named = set()
    def done():
        named.update(absent.status()["missing"])
        return named & set(history[1:]) or set(history) <= set(absent.ids())
    assert until(done, 70, 0.5) or named, f"the absent member neither caught up nor reported anything: {absent.brief()}"
    # Nobody else has those messages, so what A delivers once it gives up the damaged one was whole on its disk.
    def mended():
        if a.status()["missing"]:
            a.ok("POST", "/give-up")
        return set(history[1:]) <= set(a.ids())
    assert until(mended, 40, 0.5), f"A did not get its log back: {a.brief()}"
    whole = named & set(history[1:])
    return not whole, f"the absent member called {len(named)} missing, of which {len(whole)} were whole at A"

launch(case, 150)
