#!/usr/bin/env python3
"""The keepers of an owned channel have 1 Mbit/s, and sleepers lack 5 MB that one awake phone has. They wake one at a time on lines of 2 Mbit/s, at 10% loss. While that helper
serves them, one is banned, one sees it become metered, one is banned while the helper is cut off from all others, and one sees it killed.
Right (docs/helpers.md): a helper stops within 2 s of a ban or of being metered, and within 5 s more if it is cut off. A metered one does not begin. Its death costs only time."""
import sys
sys.dont_write_bytecode = True
from mirrored import *
from owned_club import OWNER

TRICKLE = 20_000  # bytes in 2 s, where a backlog takes about 400,000


def case(net: Net) -> tuple[bool, str]:
    fleet, mod, record, figures = Fleet(net), Node(net).start().create(owner_key=OWNER), Record(net), []
    fleet.attach(mod)
    helper, *readers = (sleeper(mod) for _ in range(6))
    net.cut("apart", [mod, *readers], [mod, *readers])
    helper.ok("POST", "/v1/node/wake"), record.backlog(helper, [5000] * 1000), mod.ok("POST", "/sync?by=keepers", timeout=40)
    fleet.flags = ("--uplink", "1")
    for keeper in fleet.keepers:
        keeper.kill(), fleet.start(keeper), await_whole(fleet)
    net.loss(10), record.write(helper, 2)

    def flow(reader: Node) -> int:
        counts = bytes_between([helper], reader)
        sleep(2)
        return counts()[helper]
    def wake(reader: Node) -> Node:
        thin(reader, 2), reader.ok("POST", "/v1/node/wake")
        return reader
    def served() -> Node:
        record.backlog(helper, [5000] * 110)  # so that it offers again
        reader = wake(readers.pop())
        assert until(lambda: flow(reader) > 5 * TRICKLE, 10), "the helper does not serve"
        return reader
    def stops(reader: Node, after: float, what: str) -> None:
        sleep(after)
        sent = flow(reader)
        figures.append(f"{what} {sent}"), reader.ok("POST", "/v1/node/sleep")
        record.expect(sent < TRICKLE, f"the helper went on serving {after} s after {what}")
    def ban(reader: Node) -> None:
        mod.ok("PUT", f"/members/{reader.key}", {"role": "none"}, timeout=40), mod.ok("POST", "/sync?by=keepers", timeout=40)

    reader = served()
    ban(reader), stops(reader, 2, "a ban")
    reader = served()
    helper.ok("PUT", "/v1/node/metered", {"metered": True}), stops(reader, 2, "it became metered")
    stops(wake(readers.pop()), 3, "a wake beside a metered one")
    helper.ok("PUT", "/v1/node/metered", {"metered": False})
    reader = served()
    net.cut("lone", [helper], [mod, *fleet.keepers]), ban(reader), stops(reader, 7, "a ban that it missed"), net.heal("lone")
    reader = served()
    record.stop(), helper.kill(), net.loss(0)
    fleet.flags = ()
    for keeper in fleet.keepers:
        keeper.kill(), fleet.start(keeper), await_whole(fleet)
    record.expect(record.sync(reader, 60), "a Sync failed after the helper's death"), helper.start()
    record.wrong += crashes(net)
    return record.verdict([mod, helper, reader], "bytes in 2 s after " + ", ".join(figures))


launch(case, 330)
