#!/usr/bin/env python3
"""All four members keep 100 KB. A partition parts A and K from P and Q. P writes 15,000 messages, and A writes 250, which K confirms. The partition heals, with a round
trip of 200 ms and 10% loss, and P goes on at 30 messages a second.
Right (a member with retention gets every message, "however far behind its author is"): P and Q get A's 250, which A and K hold for over 30 s after the heal.
With `control` P writes only 1,000 during the partition, so that A's branch is above their horizon."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

SWITCH = r'''
import collections, random, select, socket, sys, time
socks, queue = {}, collections.deque()
for n in sys.argv[1:]:
    s = socks[int(n)] = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
    s.bind(("v" + n, 3)), s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
delay, loss = 0.005, 0
while True:
    for s in select.select([*socks.values(), sys.stdin], [], [], max(0, queue[0][0] - time.monotonic()) if queue else 1)[0]:
        if s is sys.stdin:
            delay, loss = map(float, s.readline().split() or sys.exit())
            continue
        p, a = s.recvfrom(2000)
        if a[2] != socket.PACKET_OUTGOING and a[1] == 0x0800 and p[23] == 17 and p[33] in socks and random.random() >= loss:
            queue.append((time.monotonic() + delay, p[:40] + b"\0\0" + p[42:]))
    while queue and queue[0][0] <= time.monotonic():
        p = queue.popleft()[1]
        socks[p[33]].send(p)
'''

def switch(net, nodes):
    """The nodes' UDP goes through a switch of ours, since the kernel has no netem. Returns the function that sets its round trip and loss."""
    p = subprocess.Popen([sys.executable, "-c", SWITCH, *[str(n.n) for n in nodes]], stdin=subprocess.PIPE, text=True)
    sleep(0.5), net.rule("switch", "ip protocol udp")
    return lambda trip, loss: print(trip / 2, loss, file=p.stdin, flush=True)

def case(net):
    a, k, p, q = nodes = [Node(net).start() for _ in range(4)]
    a.create(retain_bytes=100_000), [n.join(a, retain_bytes=100_000) for n in (k, p, q)]
    linked(nodes), chatter(a, 1, readers=[k, p, q]), sleep(2), net.cut("split", [a, k], [p, q])
    writer = net.spawn(lambda: chatter(p, 1000 if "control" in sys.argv[2:] else 15000, readers=[q], rate=1000))
    ids = {sleep(0.07) or a.send(f"the last word {i}") for i in range(250)}
    writer.join()
    if not until(lambda: not a.status()["outbox"], 40) or not ids <= set(k.ids()):
        raise RuntimeError("the messages were not confirmed, or not kept")
    def talk():
        while not sleep(1 / 30):
            p.post("z" * 200)
    switch(net, nodes)(0.2, 0.1), net.spawn(talk)  # the switch does not know of the partition
    seen, began = {p: set(), q: set()}, now()
    until(lambda: all([got.update(n.ids()) or ids <= got or n.status()["skipped"] and got & ids for n, got in seen.items()]), 130, 0.3)
    sleep(0.3), [got.update(n.ids()) for n, got in seen.items()]
    lost = [len(ids - got) for got in seen.values()]
    return not any(lost), f"after {now() - began:.0f} s P and Q lack {lost} of 250 confirmed messages; P: {p.brief()}"

launch(case)
