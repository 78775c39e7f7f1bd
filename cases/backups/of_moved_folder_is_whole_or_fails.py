#!/usr/bin/env python3
"""An operator renames the folder of a running node (say to tidy /srv), and the nightly `skein backup` runs with the new path.
Right ("It replaces the last one only when it is whole"): the backup fails and the last one stays, or the new one restores to the same key with all 50 messages.
With `control` the folder is not renamed."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    tar, key = net.folder + "/skein.tar", a.key
    def backup(folder):
        return net.inside(a.ns, lambda: subprocess.run([net.binary, "backup", "--dir", folder, tar], capture_output=True, text=True))
    chatter(a, 50, readers=[b]), sleep(2)
    if backup(a.dir).returncode:
        raise RuntimeError("the first backup failed")
    before, folder = os.path.getsize(tar), a.dir
    if "control" not in sys.argv:
        os.rename(a.dir, folder := a.dir + "-new"), sleep(3)
    health = a.call("GET", "/v1/node")[1].get("disk_error")
    done = backup(folder)
    files = sh("tar", "-tf", tar).split()
    a.kill(), b.kill(), shutil.rmtree(folder), os.mkdir(a.dir, 0o700), sh("tar", "-xf", tar, "-C", a.dir), a.start()
    kept = a.call("GET", "")[1].get("messages", 0)
    return a.key == key and kept == 50, (f"the backup exited {done.returncode} {done.stderr.strip()!r} (disk_error={health}); the file had {before} bytes and has {os.path.getsize(tar)}, "
        f"with {len(files)} files; restored, it has {'the same' if a.key == key else 'a NEW'} key and {kept} of 50 messages")

launch(case)
