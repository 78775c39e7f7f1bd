#!/usr/bin/env python3
"""Six members write 80 messages a second. In mid-stream the round trip goes from 20 to 400 ms, with 15% loss, as from Wi-Fi to a poor mobile line.
Right: the stream goes on, and no message takes 10 s to reach everybody. With `control` the line is that slow from the start."""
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
    nodes = [Node(net).start() for _ in range(6)]
    line = switch(net, nodes)
    line(*((0.4, 0.15) if "control" in sys.argv[2:] else (0.02, 0)))
    nodes[0].create(), [n.join(nodes[0]) for n in nodes[1:]], linked(nodes), sleep(3)
    refused, sent, seen, end = [], {}, {n: {} for n in nodes}, now() + 41
    def talk(n):
        while (t := now()) < end:
            status, reply = n.post("x" * 100)
            sent.update({reply["id"]: t} if status == 200 else {}), refused.extend([status] * (status != 200))
            sleep(6 / 80)
    def read(n, after=""):
        while not sleep(0.15):
            for m in n.ok("GET", "/messages?limit=1000" + after)["messages"]:
                seen[n][m["id"]], after = now(), "&after=" + m["position"]
    [net.spawn(read, n) for n in nodes]
    writers = [net.spawn(talk, n) for n in nodes]
    sleep(6), line(0.4, 0.15), [t.join() for t in writers]
    until(lambda: all(len(got) >= len(sent) for got in seen.values()), 60)
    worst = max(got.get(id, now()) - t for id, t in sent.items() for got in seen.values())
    return worst < 10 and not refused, f"the slowest of {len(sent)} messages took {worst:.1f} s; {len(refused)} sends were refused"

launch(case)
