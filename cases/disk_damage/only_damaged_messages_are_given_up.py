#!/usr/bin/env python3
"""Two members write in turn. One stops for good, and the first sector of the other's log goes bad, which takes its first message. A third member, from now,
is linked. The app gives up what is missing.
Right (storage.md, Damage: whole bundles after a cut "are delivered again in their order, from this disk"): only what was damaged is reported and
given up, and the rest returns unmarked. With `age` the member has a limit of an hour, and gives up by itself. With `control` the third member keeps everything."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    b = Node(net).start().create()
    a = Node(net).start().join(b, **({"retain_seconds": 3600} if "age" in sys.argv else {}))
    linked([a, b]), chatter(b, 1, 1000, readers=[a])
    own = net.spawn(lambda: chatter(a, 100, 1000, readers=[b], rate=80))
    chatter(b, 499, 1000, readers=[a], rate=100), own.join(), until(lambda: not a.status()["outbox"], 20), sleep(1)
    history = a.ids()
    c = Node(net).start().join(b, **({} if "control" in sys.argv else {"from_now": True}))
    sleep(3), b.kill(), a.kill()
    with open(a.file("00000001.log"), "r+b") as f:
        f.write(bytes(512))
    a.start()
    named = set()
    def done():
        s = a.status()
        if s["missing"]:
            named.update(s["missing"]), a.ok("POST", "/give-up")
        return s["messages"] >= len(history) - 1
    until(done, 80, 0.5), sleep(3)
    log, s = a.log(), a.status()
    ids = [m["id"] for m in log]
    false, late = set(s["gaps"]) & set(ids), [m["id"][:8] for m in log if m.get("late")]
    return not false and not late, f"missing {[i[:8] for i in named]}; gaps {[i[:8] for i in s['gaps']]}; {len(false)} of them in the log; late {len(late)} {late[:5]}; same order {ids == history[1:]}; {a.brief()}"

launch(case)
