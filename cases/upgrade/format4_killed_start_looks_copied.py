#!/usr/bin/env python3
"""SKEIN FORMAT4. A member is upgraded while the other is off. Its first start is killed once it has written `key` anew, and it is started again.
Right (a folder opens as it was, and `Send` saves also offline): a send with a key is saved.
Wrong: the key's new time of birth makes the folder pass for a copy. With `control` the first start is not killed. Needs strace, which picks the moment."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    a = Node(net)
    sh("truncate", "-s", "64M", a.dir + ".img"), sh("mkfs.ext4", "-q", "-I", "256", a.dir + ".img"), os.mkdir(a.dir), sh("mount", "-o", "loop", a.dir + ".img", a.dir)
    b = Node(net).start().join(a.start().create())
    chatter(a, 3, readers=[b]), sleep(4)
    for n in (b, a):
        n.proc.terminate(), n.proc.wait()
    net.binary, key = new, a.dir + "/key"
    if "control" not in sys.argv:
        old = os.stat(key).st_ino
        slowed = net.inside(a.ns, lambda: subprocess.Popen(["strace", "-D", "-f", "-qq", "-o", "/dev/null", "-e", "inject=fsync,fdatasync:delay_enter=300000",
                                                             new, "node", "--dir", a.dir, "--listen", a.ip + ":7000"]))
        if not until(lambda: os.stat(key).st_ino != old, 60, 0.01):
            raise RuntimeError("the key was not written anew")
        slowed.kill(), slowed.wait(), sleep(1)
    status = a.start().post("hello", "first")[0]
    return status == 200, f"the send gave {status}; recovering: {a.status()['recovering']!r}"

launch(case)
