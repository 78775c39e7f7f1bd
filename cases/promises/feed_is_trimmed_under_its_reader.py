#!/usr/bin/env python3
"""A phone on 1 Mbit/s reads a backlog of 3 MB from its keepers, while an author goes on writing. The fleet's retention then falls to 300 KB.
Right (docs/keepers.md, docs/retention.md): the reader skips nothing in silence. Once it can reach the author it has every message once and in order."""
import sys
sys.dont_write_bytecode = True
from feeds import *


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = Fleet(net), Node(net).start().create(), Record(net)
    fleet.attach(author)
    reader = sleeper(author)
    keep_apart([author, reader])
    record.backlog(author, [3000] * 1000)
    net.loss(10), thin(reader, 1), record.write(author, 20), reader.ok("POST", "/v1/node/wake"), sleep(3)
    fleet.command("set", "--retain-bytes", "300000")
    had = len(reader.ids())
    assert 0 < had < 500, "the trim did not come in the read"
    synced = record.sync(reader, 25)
    got = reader.ids()
    record.expect(got == record.sent[author][:len(got)], "the reader's log is not the start of the author's")
    net.heal("apart"), thin(reader, 50), record.stop()
    until(lambda: len(reader.ids()) == len(record.texts), 90, 1)
    return record.verdict([author, reader], f"the reader had {had} at the trim and {len(got)} after a Sync that {'succeeded' if synced else 'failed'}")


launch(case)
