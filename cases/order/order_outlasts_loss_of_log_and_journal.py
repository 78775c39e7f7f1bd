#!/usr/bin/env python3
"""A node that has once stopped cleanly sends a question, and one member confirms it while the other sleeps. The node is killed, and `log/ID` and `journal*` are deleted,
so `channels/ID.sent` is out of date. It starts 12 s before the holder does. Its app sends a follow-up, and repeats the question under its key.
Right: every log has the question once, and then the follow-up. With `control` the journal stays."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, holder, stale = net.members(3)
    chatter(a, 3, readers=[holder, stale]), a.proc.terminate(), a.proc.wait(), linked([a.start(), holder, stale])
    chatter(a, 5, readers=[holder, stale]), sleep(5), stale.ok("POST", "/v1/node/sleep"), sleep(1)
    first = a.send("question", "k1")
    if a.state(first, wait=20) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    a.kill(), holder.kill(), shutil.rmtree(os.path.join(a.dir, "log", a.channel))
    if "control" not in sys.argv:
        sh("rm", *glob.glob(a.dir + "/journal*"))
    stale.ok("POST", "/v1/node/wake"), a.start()
    cause, back = a.status().get("recovering"), net.spawn(lambda: (sleep(12), holder.start()))
    ids = [first] + [until(lambda: a.post(*what)[1].get("id"), 70) for what in (("follow-up", "k2"), ("question", "k1"))]
    back.join()
    if not all(ids) or not until(lambda: set(ids) <= set(stale.ids()), 60):
        raise RuntimeError("the messages were not taken, or did not spread")
    log = [base64.b64decode(m["payload"]).decode() + " (late)" * m.get("late", False) for m in stale.log()[8:] if not m.get("repeat")]
    return log == ["question", "follow-up"], f"recovering: {cause!r}; a reader's log ends with {log}"

launch(case)
