#!/usr/bin/env python3
"""A member keeps five minutes of history, and a burst fills its volume of 4 MB. To make room, the app replaces that limit with one of 1 MB.

Right: "a limit may be set or lowered at any time", so the log shrinks to 1 MB and the member sends again, at the latest after a restart.
Wrong: nothing is trimmed, and the disk stays full for good, since no entry expires any more.

usage: new_limit_frees_room.py SKEIN [control]     control: the first limit is 301 s, which once made the difference
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    author, member = Node(net).start().create(), Node(net)
    os.mkdir(member.dir)
    sh("mount", "-t", "tmpfs", "-o", "size=4m", "none", member.dir)
    member.start().join(author, retain_seconds=301 if "control" in sys.argv else 300)
    linked([author, member])
    for i in range(5000):
        author.send(payload(f"burst{i}", 1000))
        if member.status().get("disk_error"):
            break
    else:
        print("after the burst:", member.brief(), shutil.disk_usage(member.dir))
    if not until(lambda: member.status().get("disk_error"), 60):
        raise RuntimeError("the volume did not fill: " + member.brief())
    joined = member.call("POST", "/v1/join", {"invite": author.invite(), "retain_bytes": 1_000_000})[0]
    freed = lambda: member.status()["trimmed"] > 0 and member.post(payload("hello", 5000), "key")[0] == 200
    if not until(freed, 30, 1):
        member.kill(), member.start()
        until(freed, int(os.environ.get("WAIT", 30)), 1)
    s = member.status()
    return freed(), (f"setting the limit gave {joined}; retain_bytes={s['retain_bytes']} retain_seconds={s['retain_seconds']} messages={s['messages']} "
                     f"trimmed={s['trimmed']}; a send gives {member.post(payload('hello', 5000), 'key')[0]}; {s.get('disk_error')}")

launch(case, 500)
