#!/usr/bin/env python3
"""A restored node must wait for a member that its introducer lists, also if that has paused the channel.

After a backup, a member falls asleep and another joins. The node sends under a key. The newcomer confirms that, and pauses the channel
for 65 s while its node stays online. The node is restored from the backup, and the sleeper wakes.

Right: the retry under the key returns the first ID.
Wrong: the newcomer has withdrawn at the introducer, so the recovery ends after 40 s and the retry posts twice.

usage: waits_for_paused_holder.py SKEIN [control]     control kills the newcomer in place of the pause, so that it withdraws nothing
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    control, host = "control" in sys.argv, Node(net)
    net.inside(host.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", host.ip + ":7000"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    flags = "--introducer", host.ip + ":7000"
    (a, sleeper), holder = net.members(2, *flags), Node(net, *flags).start().create()
    chatter(a, 3, readers=[sleeper]), sleep(8)
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar"))
    sleeper.ok("POST", "/v1/node/sleep")
    holder.join(a), linked([a, holder])
    first = a.send("pay invoice 7", "invoice-7")
    if a.state(first, wait=30) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    a.kill(), holder.kill() if control else holder.ok("POST", "/pause")
    shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", a.dir)
    sleeper.ok("POST", "/v1/node/wake"), a.start()
    back = net.spawn(lambda: (sleep(65), holder.start() if control else holder.ok("POST", "/resume")))
    again = until(lambda: a.post("pay invoice 7", "invoice-7")[1].get("id"), 120)
    back.join()
    if not again or not until(lambda: sleeper.has(first) and sleeper.has(again), 60, 1):
        raise RuntimeError("the messages did not spread")
    copies = sum(base64.b64decode(m["payload"]) == b"pay invoice 7" for m in sleeper.log())
    return again == first, f"the retry returned {'the same' if again == first else 'another'} ID, and a reader has the text {copies} times"

launch(case)
