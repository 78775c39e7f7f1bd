#!/usr/bin/env python3
"""Bob wakes 600 messages behind on a line of 0.5 Mbit/s, while Ann and Cy write faster than he can read. He sends a typing notice, and so connects to them. He skips three times, 5 s apart.
The writing has ended before the last skip, and his line then becomes fast. In the control he sends no typing notice.
Right (docs/previews.md): the node never asks for the skipped backlog, and only a few of its messages arrive. The case allows 100 late messages after the last skip."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    say(ann, 3)
    bob, cy, stop = sleeper(ann), sleeper(ann), threading.Event()
    wake(cy), say(ann, 600, size=2000), thin(bob, 0.5)

    def keep_writing(author: Node) -> None:
        while not stop.wait(0.1):
            write(author, 3, size=1500)

    writers = [net.spawn(keep_writing, author) for author in (ann, cy)]
    bob.ok("POST", "/v1/node/wake")
    if not CONTROL:
        bob.ok("POST", "/ephemeral", "typing")
    for _ in range(2):
        sleep(5), bob.ok("POST", "/skip", timeout=40)
    sleep(5), stop.set(), [writer.join() for writer in writers], sleep(1)
    bob.ok("POST", "/skip", timeout=40)
    had = len(bob.ids())
    wake(bob), thin(bob, 100), sleep(10)
    since = bob.log()[had:]
    late = sum(bool(m.get("late")) for m in since)
    return late <= 100, f"after the last skip {len(since)} messages entered Bob's log, and {late} of them are late: {bob.brief()}"


launch(case)
