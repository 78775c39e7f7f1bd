#!/usr/bin/env python3
"""A member has sent 4,000 keyed messages. A file that a start must remove is a mount point, so its channel is set aside. The operator begins a backup,
which is read slowly, and unmounts that file. The channel opens again by itself, and sends 300 more. The backup ends with success, and is restored later.
Right (a backup "opens like a folder that lost power as the call began"; a restored folder knows its keys): the backup fails, or a retry of an old send returns its first ID.
With `control` the backup has ended before that."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, tar = Node(net), net.folder + "/skein.tar"
    os.mkdir(a.dir), sh("mount", "-t", "tmpfs", "none", a.dir), a.start().create()
    b = Node(net).start().join(a)
    linked([a, b]), chatter(b, 200, size=60000, readers=[a])  # more than the sockets buffer
    ids = {f"k{i}": a.send(f"k{i}", f"k{i}") for i in range(4000)}
    until(lambda: not a.status()["outbox"], 30), a.kill()
    stuck = os.path.dirname(a.file("outbox")) + "/00000099.idx"
    open(stuck, "w").close(), sh("mount", "--bind", stuck, stuck), a.start()
    assert a.ok("GET", "/v1/node")["set_aside"]
    backup = net.inside(a.ns, lambda: subprocess.Popen([net.binary, "backup", "--dir", a.dir, "-"], stdout=subprocess.PIPE))
    data = backup.stdout.read(-1 if "control" in sys.argv else 100_000)
    sh("umount", "--lazy", stuck)
    if not until(lambda: a.call("GET", "")[0] == 200, 10):
        data += backup.stdout.read()  # it may wait for the backup
        assert until(lambda: a.call("GET", "")[0] == 200, 40)
    for i in range(300):
        a.send(f"later {i}", f"later{i}")
    sleep(4)
    with open(tar, "wb") as f:
        f.write(data + backup.stdout.read())
    if backup.wait():
        return True, "the backup failed"
    a.kill(), sh("umount", a.dir), sh("tar", "-xf", tar, "-C", a.dir), a.start()
    assert until(lambda: not a.status()["recovering"], 70, 1)
    twice = [key for key in list(ids)[::40] if a.send(key, key) != ids[key]]
    tables = [f for f in sh("tar", "-tf", tar).split() if ".keys" in f]
    return not twice, f"the backup exited 0, with {len(tables)} key tables; {len(twice)} of 100 retries posted a second message"

launch(case)
