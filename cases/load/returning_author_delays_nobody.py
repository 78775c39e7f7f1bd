#!/usr/bin/env python3
"""Four members write 40 lines a second in a kept channel, and reach only the keepers (as behind NATs). Three more have each written 3,000 lines offline,
and wake on uplinks of 200 kbit/s. Right (docs/spreading.md): a backlog delays only its author, so the others' lines are still kept within 3 s.
With `control` they have written 5 lines."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from lim import *
from followed import large_channel
def case(net):
    N, SECS = 4 + arg("offline", 3), arg("secs", 24)
    if arg("large", 0): fleet, phones = large_channel(net, N, 104)
    else:
        fleet, founder = Fleet(net), Node(net).start().create()
        fleet.attach(founder), kept(founder, founder.send("hello"))
        phones = [sleeper(founder) for _ in range(N)]; founder.kill()
    authors, off = phones[:4], phones[4:]
    each(net, off, lambda a: bulk(a, 5 if CONTROL else arg("each", 3000), arg("size", 100), conns=2))
    each(net, authors, lambda p: wake(p).ok("POST", "/sync?by=keepers&wait=60", timeout=70))
    if arg("apart", 1): keep_apart(phones)
    began, waits, ts = now(), [], []
    def watch(a, id, at): until(lambda: kept(a, id), 60, .05), waits.append((at - began, now() - at))
    def write(a):
        for i in range(SECS * 10):
            sleep(max(0, began + i / 10 - now())); id = a.send(payload(f"l{i}", 200))
            if i % 10 == 0: ts.append(net.spawn(watch, a, id, now()))
    ws = [net.spawn(write, a) for a in authors]
    sleep(4)
    for p in off: uplink(p, arg("up", 0.2)), wake(p)
    [t.join() for t in ws], [t.join() for t in ts]
    by = collections.defaultdict(float)
    for at, w in waits: by[int(at) // 2 * 2] = max(by[int(at) // 2 * 2], w)
    return max(by.values()) < 3, "the longest wait to be kept, by second: " + " ".join(f"{t}:{w:.1f}" for t, w in sorted(by.items())) + f"; outboxes {[p.status()['outbox'] for p in off]}"
launch(case, 200)
