#!/usr/bin/env python3
"""Four members, of which two are off and one keeps 20 s of history. The fourth sends a message, which is confirmed, and goes for good.
The first two return once the message has expired at the holder. No protocol can bring it back (docs/limits.md).

Right: neither passes it in silence. One names exactly that ID as missing, fails its Sync, and skips nothing. The other has asked to give up after 15 s: it
waits that long, reports the ID as a gap, also after a restart, and gets what follows. With `control` nobody has a limit, and both get the message."""
import os, sys
sys.dont_write_bytecode = True
from rig import *

def case(net):
    author, holder, patient, hasty = nodes = net.members(4)
    hasty.join(author, give_up_after_seconds=15)
    if "control" not in sys.argv:
        holder.join(author, retain_seconds=20)
    chatter(author, 1, readers=nodes), patient.kill(), hasty.kill()
    id = author.send("the door code is 4711")
    if author.state(id, wait=30) != "confirmed" or not holder.has(id):
        raise RuntimeError("the message was not confirmed")
    author.kill(), until(lambda: not holder.has(id), 30, 1), patient.start(), hasty.start(), linked([holder, patient, hasty])
    if "control" in sys.argv:
        return bool(until(lambda: patient.has(id) and hasty.has(id), 20)), f"with no limit: {patient.brief()}"
    if not until(lambda: hasty.status()["missing"] == [id], 70, 0.2):
        return False, "the loss was not reported: " + hasty.brief()
    began, later = now(), holder.send("later")
    passed, took = until(lambda: hasty.has(later), 40, 0.2), now() - began
    hasty.kill(), hasty.start()
    gap = hasty.status()["gaps"] == [id] and hasty.call("POST", "/sync?wait=20", timeout=30)[0] == 204
    sync, s = patient.call("POST", "/sync?wait=5")[0], patient.status()
    told = sync == 504 and s["missing"] == [id] and not s["synced"] and not s["skipped"] and not patient.has(later)
    return bool(passed) and took > 14 and gap and told, f"one member went on after {took:.0f} s, with the gap and a Sync: {gap}; the other's Sync gave {sync}: {patient.brief()}"

launch(case)
