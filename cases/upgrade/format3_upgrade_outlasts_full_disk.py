#!/usr/bin/env python3
"""usage: format3_upgrade_outlasts_full_disk.py SKEIN OLDER [control], where OLDER is the release before SKEIN.
A node is upgraded while its disk is full. Room is made, and it saves 10 messages while alone. Then the old binary is started by mistake, and the start-up
script joins the channel as it always does. The new binary is put back.
Right ("old versions then refuse them"): the old binary refuses the folder, and the other member gets all 10.
With `control` the disk is not full."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, old = net.binary, os.path.abspath(sys.argv[2])
    def restart(n, binary):
        n.proc.terminate(), n.proc.wait()
        net.binary = binary
        n.start()
    net.binary = old
    other, node = Node(net).start().create(), Node(net)
    os.mkdir(node.dir), sh("mount", "-t", "tmpfs", "-o", "size=4m", "none", node.dir)
    invite = other.invite()
    node.start().join(invite), linked([other, node]), chatter(node, 5, readers=[other]), sleep(2)
    restart(other, new), net.isolate("away", other), node.proc.terminate(), node.proc.wait()
    subprocess.run(["dd", "if=/dev/zero", f"of={node.dir}/fill", "bs=4k", *(["count=1"] if "control" in sys.argv else [])], capture_output=True)
    restart(node, new), sleep(1), os.remove(node.dir + "/fill"), sleep(3)
    ids = [node.send(f"saved {i}") for i in range(10)]
    try:
        restart(node, old)
        opened = f"opened the folder, and its join gave {node.call('POST', '/v1/join', {'invite': invite})[0]}"
    except RuntimeError:
        opened = ""
    restart(node, new), net.heal("away")
    until(lambda: set(ids) <= set(other.ids()), 40, 1)
    got = len(set(ids) & set(other.ids()))
    return not opened and got == 10, f"the old binary {opened or 'refused the folder'}; the other member has {got} of 10; {node.brief()} shelved={node.status().get('shelved')}"

launch(case)
