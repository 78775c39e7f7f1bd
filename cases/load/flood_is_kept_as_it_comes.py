#!/usr/bin/env python3
"""A channel of 110 members has three idle keepers on a perfect network. Most members are off. Twenty metered ones follow the keepers, and
together write 2 KB messages at 760 KB a second for 15 s. That is over the 400 KB a second of docs/limits.md, and no author is near it.

Right: a send may wait or be refused. But what the first keeper has logged, its siblings take at once. So no accepted message
needs over 2 s to be kept.
Wrong: the siblings drop the first keeper's bundles as if it were a loud author, and pack the same messages again.
With `control` the members write the same messages at 300 KB a second.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from followed import *

AUTHORS, SIZE, TOTAL, RATE = 20, 2000, 5700, 150 if CONTROL else 380


def case(net):
    fleet, authors = large_channel(net, AUTHORS)
    follow(authors)
    had, began, waits, accepted = count(authors[0]), now(), [], []
    def watch(author, id, at):
        until(lambda: kept(author, id), 60, 0), waits.append(now() - at)
    def write(index, author):
        watchers = []
        for i in range(index, TOTAL, AUTHORS):
            sleep(max(0, began + i / RATE - now()))
            at, reply = now(), author.call("POST", "/messages", os.urandom(SIZE))[1]
            if "id" in reply:
                accepted.append(reply["id"])
                if i // AUTHORS % AUTHORS == index:
                    watchers.append(net.spawn(watch, author, reply["id"], at))
        for thread in watchers:
            thread.join()
    for thread in [net.spawn(write, *pair) for pair in enumerate(authors)]:
        thread.join()
    whole = until(lambda: all(count(p) >= had + len(accepted) for p in authors), 60, 0.25)
    waits.sort()
    line = (f"{len(accepted)} of {TOTAL} sends were accepted, and {'all' if whole else 'not all'} had them after {now() - began:.1f} s; "
            f"a message was kept after {waits[len(waits) // 2]:.2f} s at the median and {waits[-1]:.2f} s at most")
    return bool(whole) and waits[-1] <= 2, line


launch(case, 170)
