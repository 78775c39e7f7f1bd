#!/usr/bin/env python3
"""A keeper holds the only copy of 40 confirmed messages. It starts on a full disk, with two bad sectors early in its last segment, so it has no room to
set the rest aside. The operator moves it to a larger disk with `skein backup`, gives up what is missing, and a newcomer joins.
Right: a backup opens like the folder did, so the whole records after them are delivered again, or else the backup fails.
With `control` the folder is moved by a plain copy."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    author, keeper = Node(net).start().create(), Node(net)
    os.mkdir(keeper.dir), sh("mount", "-t", "tmpfs", "-o", "size=4m", "none", keeper.dir)
    keeper.start().join(author), linked([author, keeper])
    ids = [author.send(payload(f"m{i}-", 100)) for i in range(40) if not sleep(.15)]
    if author.state(ids[-1], 20) != "confirmed":
        raise RuntimeError("not confirmed")
    author.kill(), sleep(1), keeper.kill()
    with open(keeper.file("*.log"), "r+b") as f:
        os.pwrite(f.fileno(), bytes(1024), 1024)
    subprocess.run(["dd", "if=/dev/zero", f"of={keeper.dir}/fill", "bs=4k"], capture_output=True)
    keeper.start(), sleep(2)
    before, moved = keeper.status(), keeper.dir + ".moved"
    if "control" in sys.argv:
        keeper.kill(), shutil.copytree(keeper.dir, moved, ignore=lambda *_: ["fill"])
    else:
        r = net.inside(keeper.ns, lambda: subprocess.run([net.binary, "backup", "--dir", keeper.dir, moved + ".tar"], capture_output=True, text=True))
        if r.returncode:
            return True, "the backup failed: " + r.stderr
        keeper.kill(), os.mkdir(moved, 0o700), sh("tar", "-xf", moved + ".tar", "-C", moved)
    keeper.dir = moved
    keeper.start()
    newcomer = Node(net).start().join(keeper)
    def done():
        if keeper.status()["missing"]:
            keeper.ok("POST", "/give-up")
        return keeper.status()["messages"] >= 33
    until(done, 130, 1)
    s, got = keeper.status(), keeper.status()["messages"]
    return got >= 33, f"the keeper has {got} of 40 messages; synced={s['synced']} {keeper.brief()}; before the move: messages={before['messages']} {before.get('disk_error')!r}"

launch(case)
