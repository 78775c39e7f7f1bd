#!/usr/bin/env python3
"""A node with an age limit, which was once moved with `skein backup`, finds its disk full just as a new segment is due. The operator stops it (SIGTERM), makes
room and starts it. One member, a phone, is switched off. No byte is damaged.
Right (a full disk "changes nothing"): the node reports no damage, and sends at once.
With `control` the disk does not fill. With `unmoved` the node was never moved, and only the false report and a wait of up to 5 s remain."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    other, phone = net.members(2)
    node = Node(net)
    volume, node.dir = node.dir, node.dir + "/node"
    os.mkdir(volume), sh("mount", "-t", "tmpfs", "-o", "size=4m", "none", volume)
    node.start().join(other, retain_seconds=80), linked([other, phone, node])
    chatter(node, 3, readers=[other, phone])
    if "unmoved" not in sys.argv:
        net.inside(node.ns, lambda: sh(net.binary, "backup", "--dir", node.dir, volume + ".tar"))
        node.kill(), shutil.rmtree(node.dir), os.mkdir(node.dir, 0o700), sh("tar", "-xf", volume + ".tar", "-C", node.dir), node.start()
        if not until(lambda: not node.status()["recovering"], 60):
            raise RuntimeError("the move did not end")
    sleep(2), phone.kill()
    if "control" not in sys.argv:
        subprocess.run(["dd", "if=/dev/zero", f"of={volume}/fill", "bs=4k"], capture_output=True)
    chatter(other, 25, rate=1)  # a segment closes after an eighth of the age limit
    node.proc.terminate(), node.proc.wait()
    empty = [os.path.basename(f) for f in glob.glob(node.dir + "/log/*/*.log") if not os.path.getsize(f)]
    subprocess.run(["rm", "-f", volume + "/fill"]), node.start()
    cause, began = node.status()["recovering"], now()
    while (reply := node.post("hello", "k"))[0] != 200 and now() - began < 60:
        sleep(1)
    return not cause and "damage" not in node.stderr() and reply[0] == 200, (
        f"empty segments: {empty}; recovering={cause!r}; after {now() - began:.0f} s a send gives {reply[0]} {reply[1].get('error', '')}")

launch(case)
