#!/usr/bin/env python3
"""X has a missing message, whose only holder is away. Its folder is moved to another volume and started. A neighbour is online and answers.
Right (M5: all else flows; Send: "until it has had a neighbour"): a keyed send is taken. With `control` the folder is only restarted. With `twin` the others are devices with the same node key."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    key = ("--key-file", net.folder + "/key.pem")
    sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key[1])
    x, *rest = nodes = net.members(3, *key * ("twin" in sys.argv))
    for n in rest:
        n.join(n, retain_bytes=100_000)
    sleep(5), x.kill(), chatter(rest[0], 1000, 300, rest, rate=200)
    assert until(lambda: all(n.status()["floor"] for n in rest), 20)
    x.start(), linked(nodes), rest[0].send("newest")
    assert until(lambda: x.status()["missing"], 100, 1)
    x.send("before", "k1"), x.proc.terminate(), x.proc.wait()
    if "control" not in sys.argv:
        sh("cp", "-a", x.dir, x.dir + ".new"), shutil.rmtree(x.dir), os.rename(x.dir + ".new", x.dir)
    x.start(), linked(nodes)
    began, last = now(), []
    got = until(lambda: last.append(x.post("after", "k2")) or last[-1][0] == 200, 80, 1)
    return bool(got), f"after {now() - began:.0f} s a send gives {last[-1]}; {x.brief()}"

launch(case)
