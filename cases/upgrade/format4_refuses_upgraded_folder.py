#!/usr/bin/env python3
"""SKEIN FOURTH_RELEASE. A member with unsent, keyed messages is upgraded. The operator then starts the old program on its folder, on a backup of it,
and on an old copy that has only been made a new device.
Right: the old program refuses each and changes no stored file, and the member then has all that it had. With `control` the old program is not started."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from pathlib import Path

def stored(folder):
    return {p: p.read_bytes() for p in Path(folder).rglob("*") if p.is_file() and p.name not in ("lock", "token", "url")}

def case(net):
    new, old = net.binary, os.path.abspath(sys.argv[2])
    net.binary = old
    a, b = net.members(2)
    chatter(a, 3, readers=[b]), b.kill()
    ids = [a.send(f"unsent {i}", str(i)) for i in range(5)]
    backup, device = Node(net), Node(net)
    a.kill(), shutil.copytree(a.dir, device.dir)
    net.binary = new
    device.new_device(), a.start()
    net.inside(a.ns, lambda: sh(new, "backup", "--dir", a.dir, a.dir + ".tar"))
    a.kill(), os.mkdir(backup.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", backup.dir)
    for n in [] if "control" in sys.argv else [a, backup, device]:
        before = stored(n.dir)
        ran = net.inside(n.ns, lambda: subprocess.run([old, "node", "--dir", n.dir, "--listen", n.ip + ":7000"], text=True, capture_output=True, timeout=20))
        if ran.returncode != 1 or "newer version" not in ran.stderr or stored(n.dir) != before:
            return False, f"on folder {n.n} the old program exits {ran.returncode} with {ran.stderr!r}; files unchanged: {stored(n.dir) == before}"
    a.start(), b.start()
    again = [a.send(f"unsent {i}", str(i)) for i in range(5)]
    arrived = until(lambda: b.ids()[3:] == ids, 60)
    return again == ids and arrived, f"the keys give the same IDs: {again == ids}; the other member has each message once: {arrived}"

launch(case)
