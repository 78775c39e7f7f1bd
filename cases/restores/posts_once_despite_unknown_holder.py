#!/usr/bin/env python3
"""After a backup, a member falls asleep and another joins. The node sends under a key, and the newcomer confirms it and is switched off for 70 s. The node
is restored from the backup, and the sleeper wakes. Neither has heard of the newcomer.
Right: the retry under the key leaves one post, its text once, and both IDs in every log. With `control` the newcomer joins before the backup."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    control, (a, sleeper), holder = "control" in sys.argv, net.members(2), Node(net).start()
    if control:
        holder.join(a), linked([a, holder])
    chatter(a, 3, readers=[sleeper]), sleep(8)
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar"))
    sleeper.ok("POST", "/v1/node/sleep")
    if not control:
        holder.join(a), linked([a, holder])
    first = a.send("pay invoice 7", "invoice-7")
    if a.state(first, wait=30) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    holder.kill(), a.kill(), shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", a.dir)
    sleeper.ok("POST", "/v1/node/wake"), a.start()
    back = net.spawn(lambda: (sleep(70), holder.start()))
    again = until(lambda: a.post("pay invoice 7", "invoice-7")[1].get("id"), 120)
    back.join()
    return posted_once([a, sleeper, holder], "pay invoice 7", first, again)

launch(case)
