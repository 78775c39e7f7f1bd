#!/usr/bin/env python3
"""X keeps everything, and is off while its neighbours write more than the 18 MB that they keep. Its folder is moved to another volume and
started, while the channel goes on. What waits behind the missing history is more than X can park.
Right (M5: all else flows): a keyed send is taken once the missing message is reported. With `control` the folder is only restarted."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    x, *rest = nodes = net.members(3)
    for n in rest:
        n.join(n, retain_bytes=18_000_000)
    x.send("first", "k0"), sleep(3), x.proc.terminate(), x.proc.wait(), chatter(rest[0], 2500, 8000, rest, rate=45)
    assert until(lambda: all(n.status()["floor"] for n in rest), 20)
    if "control" not in sys.argv:
        sh("cp", "-a", x.dir, x.dir + ".new"), shutil.rmtree(x.dir), os.rename(x.dir + ".new", x.dir)
    net.spawn(lambda: [(rest[0].post(payload(f"t{i}", 8000)), sleep(1 / 30)) for i in range(5000)])
    x.start()
    began, last = now(), []
    got = until(lambda: last.append(x.post("after", "k2")) or last[-1][0] == 200, 80, 1)
    return bool(got), f"after {now() - began:.0f} s a send gives {last[-1]}; {x.brief()}"

launch(case)
