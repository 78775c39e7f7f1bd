#!/usr/bin/env python3
"""A reader's looks are answered from the keepers' boards. Messages are then kept on two keepers while the third is frozen. One of the two is
killed, the other is wiped or rolled back, and the third thaws. Right (docs/fronts.md, docs/keepers.md): no keeper that is running
has those messages, so every Sync by keepers fails. Once the killed one is back, a Sync brings them."""
import sys
sys.dont_write_bytecode = True
from feeds import *


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = Fleet(net, "--metrics", "127.0.0.1:7001"), Node(net).start().create(), Record(net)
    fleet.attach(author)
    reader = sleeper(author)
    keep_apart([author, reader])

    def visit(wait: float) -> bool:
        reader.ok("POST", "/v1/node/wake")
        synced = record.sync(reader, wait)
        reader.ok("POST", "/v1/node/sleep")
        return synced

    for fault, (lost, killed, frozen) in ("wipe", fleet.keepers), ("rollback", fleet.keepers[::-1]):
        author.ok("POST", "/v1/node/wake"), record.backlog(author, [200] * 50)
        lost.kill(), sh("cp", "-a", lost.dir, lost.dir + ".old"), fleet.start(lost), await_whole(fleet)
        assert all(visit(10) for _ in range(5)) and metric(frozen, "board_answers_total"), "the board did not answer"
        net.isolate("frozen", frozen), frozen.proc.send_signal(signal.SIGSTOP)
        record.backlog(author, [200] * 50), author.ok("POST", "/v1/node/sleep")
        killed.kill(), lost.kill()
        shutil.rmtree(lost.dir) if fault == "wipe" else roll_back(lost)
        fleet.start(lost), net.heal("frozen"), frozen.proc.send_signal(signal.SIGCONT)
        record.expect(not any([visit(1) for _ in range(10)]), f"a Sync succeeded after a {fault}")
        fleet.start(killed)
        record.expect(visit(30), f"the Sync failed once the holder was back, after a {fault}: {fleet.command('status')}")
        await_whole(fleet)
    return record.verdict([author, reader])


launch(case)
