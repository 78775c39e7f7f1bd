#!/usr/bin/env python3
"""As retention/trimmed_text_is_in_no_file, with a fifth member that keeps everything. It is off from before the carrier's bundles come until the messages
that they repeat have expired at the reader, which is then the only other member online.
Right: it gets all that the reader still has, and reports no gap for a message that it has had. A second argument is another program for that member."""
import os, sys
sys.dont_write_bytecode = True
from rig import *

def case(net):
    nodes = net.members(4)
    [n.join(nodes[0], retain_seconds=60) for n in nodes]
    end = now() + 10
    def talk(n):
        while now() < end:
            n.send(f"text {n.n} {now()}"), sleep(4 / 60)
    writers = [net.spawn(talk, n) for n in nodes]
    sleep(5)
    carrier = next((n for n in nodes if n.status()["carrying"]), None)
    if not carrier:
        raise RuntimeError("no member carries")
    reader, *_ = others = [n for n in nodes if n is not carrier]
    net.cut("mute", [carrier], others, one_way=True)
    [t.join() for t in writers], sleep(8)
    net.binary = next((os.path.abspath(word) for word in sys.argv[2:] if word != "control"), net.binary)
    keeper = Node(net)
    net.cut("apart", [keeper], [carrier])
    keeper.start().join(reader)
    read = set(reader.ids())
    if not until(lambda: read <= set(keeper.ids()), 20):
        raise RuntimeError("the keeper did not catch up")
    keeper.kill(), sleep(end + 45 - now()), net.heal("mute")
    if not until(lambda: not read & set(reader.ids()), 50, 0.5):
        raise RuntimeError("the messages were not trimmed")
    [n.kill() for n in nodes if n is not reader]
    kept = set(reader.ids()) | {reader.send("welcome back")}
    sent = lambda: int([l.split() for l in open(f"/proc/{keeper.proc.pid}/net/snmp") if l.startswith("Udp:")][1][4])
    before = keeper.start() and sent()
    ok = until(lambda: kept <= set(keeper.ids()), 20, 0.5)
    return bool(ok) and not keeper.status()["skipped"], f"the keeper lacks {len(kept - set(keeper.ids()))} of {len(kept)} and has sent {sent() - before} packets; {keeper.brief()}"

launch(case)
