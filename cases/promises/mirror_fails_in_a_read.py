#!/usr/bin/env python3
"""Seven keepers of 10 Mbit/s serve 24 phones that wake often and reach only the keepers, at 10% loss. The mirror that a further phone is reading
is killed, frozen, cut off from the seats, and cut off from everybody. Then each seat is killed in turn, and so the packer too. Last, that phone reaches the mirrors and at most one seat.
Right (docs/mirrors.md): a mirror costs time and never a message, and no Sync by keepers ends without two seats."""
import sys
sys.dont_write_bytecode = True
from mirrored import *


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = WideFleet(net, 10), Node(net).start().create(), Record(net)
    fleet.attach(author)
    phones = []
    for i in range(29):
        with release(net, old=i in (0, 5, 10, 15)):
            phones.append(sleeper(author))
    readers = phones[24:]
    fix_neighbours([author, *phones, *fleet.keepers]), keep_apart([author, *phones]), net.loss(10), record.write(author, 20, 2000)
    for i, phone in enumerate(phones[:24]):
        wake_often(record, phone, checked=i < 3)
    assert until(fleet.mirrors, 30), "no keeper became a mirror"

    def read_from_mirror() -> tuple[Node, Node]:
        """Each phone ranks the keepers in its own order, so some prefer a seat."""
        readers[0].ok("POST", "/v1/node/sleep"), sleep(5)
        for _ in range(10):
            reader, counts = readers[0], bytes_between(fleet.keepers, readers[0])
            thin(reader, 3), reader.ok("POST", "/v1/node/wake")
            source = until(lambda: [k for k, got in counts().items() if k in fleet.spares and got > 30_000], 2, 0.02)
            if source:
                return reader, source[0]
            reader.ok("POST", "/v1/node/sleep"), readers.append(readers.pop(0))
        raise RuntimeError("no phone read from a mirror")

    freeze, thaw = (lambda k, s=s: k.proc.send_signal(s) for s in (signal.SIGSTOP, signal.SIGCONT))
    heal, times = lambda _: net.heal("fault"), []
    for name, fault, mend in [("killed", Node.kill, fleet.start), ("frozen", freeze, thaw),
                              ("cut from the seats", lambda k: net.cut("fault", [k], fleet.seats), heal), ("cut off", lambda k: net.isolate("fault", k), heal)]:
        reader, mirror = read_from_mirror()
        fault(mirror)
        began = now()
        record.expect(record.sync(reader, 30), f"a Sync failed beside a mirror that was {name}")
        times.append(f"{name} {now() - began:.1f} s"), mend(mirror)
    for seat in fleet.seats:
        seat.kill()
        began = now()
        record.expect(until(lambda: record.note_kept(author), 20) and record.sync(reader, 30), "a Sync failed beside a dead seat")
        times.append(f"dead seat {now() - began:.1f} s"), sleep(3), fleet.restart(seat)
    for unreached in fleet.seats, fleet.seats[1:], fleet.seats[:2]:
        reader.ok("POST", "/v1/node/sleep"), net.cut("fault", [reader], unreached), sleep(1), reader.ok("POST", "/v1/node/wake")
        record.expect(not record.sync(reader, 5), f"a Sync by keepers ended with {3 - len(unreached)} seats in reach")
    net.heal("fault"), record.stop(), net.loss(0)
    share = sum(map(sent_bytes, fleet.spares)) / sum(map(sent_bytes, fleet.keepers))
    record.wrong += crashes(net)
    return record.verdict([author, *phones], f"mirrors sent {share:.0%}; Syncs took: " + ", ".join(times))


launch(case, 330)
