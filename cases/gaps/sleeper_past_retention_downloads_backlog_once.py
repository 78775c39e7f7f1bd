#!/usr/bin/env python3
"""The keepers retain 30 MB. While Cy sleeps, three members write 36 MB, and sleep too. Cy wakes with default settings, and stays awake for 60 s. No fault.
All that the keepers have waits for what they have trimmed, and is more than the 16 MiB that he can park.
Right (docs/limits.md: the rest are fetched again later): he downloads the backlog about once, and is quiet while the message is missing.
With `control` the keepers retain 12 MB of 16, which he can park. With `limit` he has a retention limit of 500 MB, and so gives the gap up by himself.
With `newcomer` he joins only now, with default settings."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *


def case(net: Net) -> tuple[bool, str]:
    retained, written = (12, 16) if "control" in sys.argv else (30, 36)
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.command("set", "--retain-bytes", f"{retained}MB"), fleet.attach(ann), kept(ann, ann.send("hi"))
    cy = sleeper(ann, **({"retain_bytes": 500_000_000} if "limit" in sys.argv else {}))
    authors = [ann] + [Node(net).start().join(ann) for _ in range(2)]
    def write(author: Node) -> None:
        bulk(author, written * 1_000_000 // 60_000 // 3, 60_000, conns=2)
        last = author.send("last")
        assert until(lambda: kept(author, last), 150), "the backlog was not kept"
    for thread in [net.spawn(write, author) for author in authors]:
        thread.join()
    sleep(8), [author.ok("POST", "/v1/node/sleep") for author in authors]
    if "newcomer" in sys.argv:
        cy = Node(net).start().join(ann)
    before = got_bytes(cy)
    cy.ok("POST", "/v1/node/wake"), sleep(45)
    early = got_bytes(cy)
    sleep(15)
    total, lately = (got_bytes(cy) - before) / 1e6, (got_bytes(cy) - early) / 1e6
    return total < 3 * retained and lately < 2, f"for a backlog of under {retained} MB Cy got {total:.0f} MB, {lately:.0f} of them in the last 15 s; {cy.brief()}"


launch(case, 400)
