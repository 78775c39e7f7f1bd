#!/usr/bin/env python3
"""Four members write 60 messages a second, and keep 24 s of history. For 18 s the carrier hears the others and they do not hear it, so some messages are
packed twice. Its bundles reach them after that.
Right: the text of a message that a member has trimmed is in none of its files. With `control` the carrier is heard throughout."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

import contextlib, re

def texts(node):
    found = set()
    for path in glob.glob(os.path.join(node.dir, "log", node.channel, "*")) + glob.glob(node.dir + "/journal*"):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as f:
            found.update(x for _, part in Stored(f.read()).parts(b"secret-") for x in re.findall(rb"secret-\d+-\d+;", part))
    return found

def logged(node):
    return {base64.b64decode(m["payload"]) for m in node.log()}

def case(net):
    nodes = net.members(4)
    end = now() + 10
    def talk(n):
        for i in itertools.takewhile(lambda _: now() < end, itertools.count()):
            n.send(f"secret-{n.n}-{i};"), sleep(4 / 60)
    [n.join(nodes[0], retain_seconds=24) for n in nodes]
    writers = [net.spawn(talk, n) for n in nodes]
    sleep(6)
    carrier = next((n for n in nodes if n.status()["carrying"]), None)
    if not carrier:
        raise RuntimeError("no member carries")
    others = [n for n in nodes if n is not carrier]
    if "control" not in sys.argv:
        net.cut("mute", [carrier], others, one_way=True)
    [t.join() for t in writers], sleep(8)
    reader = others[0]
    read = logged(reader)
    sleep(6), net.heal("mute")
    if not until(lambda: not read & logged(reader), 25, 0.5):
        raise RuntimeError("the messages were not trimmed: " + reader.brief())
    sleep(2)
    left = read & texts(reader)
    return not left, f"of {len(read)} messages that a member has read and trimmed, the text of {len(left)} is still in its files"

launch(case)
