#!/usr/bin/env python3
"""A member that has left must not be waited for.

Of three members, one has an age limit, and its messages have expired. It pauses the channel, and later leaves it. Its node is online throughout, as
are the others. Then one of the others is restored from a backup.

Right: the restored member can send after its 40 s, since the one other member has answered.
Wrong: the leaver has deleted its copy without telling anybody, so sends are refused until GiveUp, after this and every later restore.

usage: does_not_wait_for_empty_leaver.py SKEIN [control]     control gives the leaver no age limit
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    c = Node(net).start().join(a, **({} if "control" in sys.argv else {"retain_seconds": 3}))
    linked([a, b, c])
    chatter(a, 3, readers=[b, c]), sleep(8)
    c.ok("POST", "/pause"), sleep(2)
    c.ok("DELETE", "")
    if not until(lambda: not c.ok("GET", "/v1/node")["leaving"], 20):
        raise RuntimeError("the leaver has not finished")
    sleep(3)
    link = a.dial(60)
    link.request("GET", "/v1/node/backup", None, {"Authorization": "Bearer " + a.token})
    backup = link.getresponse().read()
    a.kill(), shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700)
    subprocess.run(["tar", "-x", "-C", a.dir], input=backup, check=True)
    a.start()
    began = now()
    until(lambda: not a.status()["recovering"], 100, 1)
    status, reply = a.post("after the restore")
    return status == 200, f"{now() - began:.0f} s after the restore, with every member linked, a send gives {status} {reply.get('error', '')}"

launch(case)
