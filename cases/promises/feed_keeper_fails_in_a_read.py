#!/usr/bin/env python3
"""Phones read a backlog of 3 MB at 3 Mbit/s with 10% loss, while an author goes on writing. In each one's read, the keeper that it
reads from is killed, frozen, wiped or rolled back. A fifth phone has 0.4 Mbit/s, and is killed again and again, in bundles of 60 KB.
Right (docs/feed.md): each Sync succeeds with all that was kept, and every log has every message once and in order."""
import sys
sys.dont_write_bytecode = True
from feeds import *


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = Fleet(net), Node(net).start().create(), Record(net)
    fleet.attach(author)
    *readers, brief = (sleeper(author) for _ in range(5))
    keep_apart([author, *readers, brief])
    long = record.backlog(author, [60_000] * 8)
    for keeper in fleet.keepers:
        keeper.kill(), sh("cp", "-a", keeper.dir, keeper.dir + ".old"), fleet.start(keeper), await_whole(fleet)
    record.backlog(author, [60_000 if i % 40 == 0 else 500 for i in range(1300)])
    net.loss(10), record.write(author, 40), thin(brief, 0.4)

    def be_killed() -> None:
        draw = random.Random(1)
        while record.writing:
            brief.ok("POST", "/v1/node/wake"), record.sync(brief, 1), sleep(draw.uniform(0, 0.5)), brief.kill(), brief.start()
    record.threads.append(net.spawn(be_killed))

    took = []
    for reader, fault in zip(readers, ("rollback", "kill", "freeze", "wipe")):
        thin(reader, 3), reader.ok("POST", "/v1/node/wake")
        began = now()
        syncing = net.spawn(lambda: record.expect(record.sync(reader, 45), f"the Sync beside a {fault} failed: {reader.brief()}"))
        sleep(1)
        keeper = source_of(reader, fleet)
        assert syncing.is_alive(), "the read was over before the fault"
        keeper.proc.send_signal(signal.SIGSTOP) if fault == "freeze" else keeper.kill()
        if fault in ("wipe", "rollback"):
            shutil.rmtree(keeper.dir) if fault == "wipe" else roll_back(keeper)
            fleet.start(keeper)
        syncing.join()
        took.append(f"{fault} {now() - began:.0f} s")
        fleet.start(keeper) if fault == "kill" else keeper.proc.send_signal(signal.SIGCONT)
        await_whole(fleet), reader.ok("POST", "/v1/node/sleep")
    record.stop()
    record.expect(set(long) <= set(brief.ids()), "the wakes of the phone that is killed did not add up")
    got = f"the killed phone got {len(brief.ids())} messages in {brief.starts} starts"
    thin(brief, 50)
    return record.verdict([author, *readers, brief], ", ".join(took) + "; " + got)


launch(case)
