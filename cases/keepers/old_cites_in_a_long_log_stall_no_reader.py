#!/usr/bin/env python3
"""An author writes 30 MB. Six members that slept through all of it then write, so their messages cite the start of the log. Meanwhile each keeper in turn
is cut off from the authors and its siblings, so the keepers log those messages in different orders. Eight readers reach only the keepers, at 10% loss.
They wake for at most 4 s, each time without another keeper, so they change holders where the orders differ, and find gaps that take a long walk.
Right (docs/feed.md): every reader ends up with every message once and in order, and each Sync by keepers brings all that was kept."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from mirrored import *


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = Fleet(net), Node(net).start().create(), Record(net)
    fleet.attach(author), record.backlog(author, [200] * 5)
    laggards, readers = [sleeper(author) for _ in range(6)], [sleeper(author) for _ in range(8)]
    keep_apart([author, *laggards, *readers]), record.backlog(author, [3000] * 10_000)
    for reader in readers:
        reader.ok("POST", "/v1/node/wake")
        assert record.sync(reader, 90), "a reader did not get the long log"
        reader.ok("POST", "/v1/node/sleep")
    net.loss(10), record.write(author, 30)

    def wake_briefly(reader: Node) -> None:
        draw = random.Random(reader.n)
        while record.writing:
            net.cut(f"shun{reader.n}", [reader], [draw.choice(fleet.keepers)]), reader.ok("POST", "/v1/node/wake")
            record.sync(reader, 4) if reader is readers[0] else reader.call("POST", "/sync?by=keepers&wait=4")
            reader.ok("POST", "/v1/node/sleep"), net.heal(f"shun{reader.n}"), sleep(draw.uniform(0.5, 2))

    record.threads += [net.spawn(wake_briefly, reader) for reader in readers]
    for laggard, keeper in zip(laggards, itertools.cycle(fleet.keepers)):
        if "control" not in sys.argv:
            net.cut("apart from the rest", [keeper], [author, *fleet.keepers])
        thin(laggard, 0.5), sleep(2), record.send(laggard), laggard.ok("POST", "/v1/node/wake")
        record.expect(until(lambda: record.note_kept(laggard), 20), f"the message of phone {laggard.n} was not kept")
        laggard.ok("POST", "/v1/node/sleep"), sleep(1), net.heal("apart from the rest"), sleep(5)
    record.stop(), record.note_kept(author)

    def finishes_in_brief_wakes(reader: Node) -> bool:
        reader.ok("POST", "/v1/node/sleep"), sleep(0.5), reader.ok("POST", "/v1/node/wake")
        return record.sync(reader, 4)
    for reader in readers:
        record.expect(until(lambda: finishes_in_brief_wakes(reader), 60), f"reader {reader.n} has stalled: {reader.brief()}")
    return record.verdict([author, *readers])


launch(case, 480)
