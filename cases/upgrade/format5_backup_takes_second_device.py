#!/usr/bin/env python3
"""SKEIN FIFTH_RELEASE. The fifth release runs `new-device`, and this one all else. A stopped node's folder is copied on the same machine, and the copy is made a second device and started. The nightly `skein backup --dir ORIGINAL` then runs, while the original is still stopped.
Right (docs/operating.md, docs/page.md: the listener must prove that it is this folder's node): the backup fails, or restores to the original's device.
With `control` the second device is made from a backup, and not from a plain copy."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    ann, restored = Node(net).start().create(), Node(net)
    tablet, tar, device = ann.dir + ".tablet", ann.dir + ".tar", ann.ok("GET", "/v1/node")["device"]
    skein = lambda *words: net.inside(ann.ns, lambda: subprocess.Popen([net.binary, *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
    ann.send("hello"), skein("backup", "--dir", ann.dir, tar).wait(), ann.proc.terminate(), ann.proc.wait()
    if "control" in sys.argv:
        os.mkdir(tablet, 0o700), sh("tar", "-xf", tar, "-C", tablet)
    else:
        shutil.copytree(ann.dir, tablet)
    if subprocess.run([os.path.abspath(sys.argv[2]), "new-device", "--dir", tablet]).returncode or not (second := skein("node", "--dir", tablet)).stdout.readline():
        raise RuntimeError("the second device did not start")
    if code := skein("backup", "--dir", ann.dir, tar).wait():
        return True, f"the backup of the stopped original exits {code}"
    second.kill(), os.mkdir(restored.dir, 0o700), sh("tar", "-xf", tar, "-C", restored.dir)
    got = restored.start().ok("GET", "/v1/node")["device"]
    return got == device, f"the backup of the stopped original exits 0, and has replaced the last one; it restores to device {got}, and the original is {device}"

launch(case)
