#!/usr/bin/env python3
"""Members that have met, are online and can reach each other must not stay apart.

A quiet channel of 16 has no introducer. The other neighbours of two linked members are switched off, which is three to five of the 16.
The network is sound, and no address changes. One of the two sends, and so does one of the rest.

Right: within 120 s every member that is online has both messages.
Wrong: the two never dial the members that they have met, nor those them. Both sides are synced, Sync succeeds, and the messages are confirmed.

usage: linked_pair_rejoins_channel.py SKEIN [control]     control leaves one of those neighbours on
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    nodes = [Node(net).start() for _ in range(16)]
    invite, at = nodes[0].create().invite(), {n.ip: n for n in nodes}
    links = lambda n: {at[k["addr"].split(":")[0]] for k in n.status()["neighbours"]}
    names = lambda some: sorted(n.n for n in some)
    met = collections.defaultdict(set)
    def look(seconds):
        for n in nodes:
            met[n] |= links(n) if n.channel else set()
        sleep(seconds)
    for n in nodes[1:]:
        n.join(invite), look(0.3)
    for i in range(16):  # a little chat, for which further links are made
        nodes[i].send("hello"), look(0.5)
    until(lambda: look(1) or sum(len(links(n)) <= 4 for n in nodes) >= 7, 120)  # they are closed as surplus
    look(12)
    near = {n: links(n) for n in nodes}
    pairs = [(a, b) for a in nodes[1:] for b in near[a] if met[a] - near[a] - near[b]]
    if not pairs:
        raise RuntimeError("no link was closed as surplus")
    a, b = min(pairs, key=lambda p: len(near[p[0]] | near[p[1]]))
    off = (near[a] | near[b]) - {a, b}
    if "control" in sys.argv:
        off.remove(max(off, key=lambda n: (n is not nodes[0], len(near[n] - off))))
    rest = [n for n in nodes if n not in off | {a, b}]
    for n in off:
        n.kill()
    sleep(5)
    sent, began = {a: a.send("from the pair"), rest[0]: rest[0].send("from the rest")}, now()
    whole = lambda: all(set(sent.values()) <= set(n.ids()) for n in [a, b, *rest])
    if until(whole, 120, 1):
        return True, f"with {len(off)} of 16 off, all had both messages after {now() - began:.0f} s"
    line = (f"with {len(off)} of 16 off, {names([a, b])} and {names(rest)} are apart after 120 s, though {a.n} had had links to {names(met[a] & set(rest))}; " +
            "; ".join(f"node {n.n}: links {names(links(n))}, synced={n.status()['synced']}, sync gives {n.call('POST', '/sync?wait=12')[0]}, its message is {n.state(id)}"
                      for n, id in sent.items()))
    if whole():
        return True, "Sync joined the two sides"
    a.kill(), a.start()
    return False, line + f"; a restart of node {a.n} {'joins' if until(whole, 15) else 'does not join'} them"

launch(case, 330)
