#!/usr/bin/env python3
"""A backup reads an old sealed segment, and one read of it takes 20 s and succeeds. Only the backup needs that file.
Right ("Backup writes the node's folder while the node goes on working"): the backup is made, and meanwhile the node's other channel can be read
and a channel created. With `control` the read takes 8 s. Needs strace, which holds up the read."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a = Node(net).start()
    chatter(a.create(), 150, 60_000)
    old = a.file("00000001.log")
    chatter(a.create(), 100, 20_000), sleep(1)
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(a.proc.pid), "-P", old, "-e", "trace=pread64",
                               "-e", "inject=pread64:delay_enter=100000000"])
    sleep(1), threading.Timer(8 if "control" in sys.argv else 20, tracer.terminate).start()
    backup = net.inside(a.ns, lambda: subprocess.Popen([net.binary, "backup", "--dir", a.dir, net.folder + "/a.tar"], stderr=subprocess.PIPE, text=True))
    sleep(13)
    page, created = a.call("GET", "/messages?limit=1")[0], a.call("POST", "/v1/channels", {"name": "third"})[0]
    error = backup.communicate()[1].strip()
    return backup.returncode == 0 and page == 200 and created < 300, f"the backup exits {backup.returncode} {error!r}; a page of the other channel gives {page}, a create {created}"

launch(case)
