#!/usr/bin/env python3
"""Phones that reach only the keepers preview and answer while asleep. The keepers then trim all that was previewed. One phone also has a retention limit, and one skips afterwards.
Right (docs/previews.md, docs/retention.md): the answers are kept and reach the author once, after their questions. They enter their own logs, and the gaps are reported."""
import sys
sys.dont_write_bytecode = True
from previews import *


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = Fleet(net), Node(net).start().create(), Previews(net)
    fleet.attach(author)
    plain, skipper, silent = phones = [sleeper(author) for _ in range(3)]
    keep_apart([author, *phones])
    backlog = record.backlog(author, [3000] * 200)
    pages = [record.page(phone) for phone in phones]
    for phone in plain, skipper:
        record.answer(phone, backlog[-1])
    fleet.command("set", "--retain-bytes", "300000")
    record.backlog(author, [3000] * 1200)
    assert until(lambda: all(author.call("GET", f"/preview/{backlog[-1]}")[0] == 404 for _ in range(5)), 40, 1), "the keepers did not trim"
    status = silent.call("GET", "/preview?after=" + pages[2][-1]["position"])[0]
    record.expect(status == 409, f"a trimmed position gave {status}")
    record.answer(silent, backlog[-1])
    skipper.ok("POST", "/skip", timeout=40)
    net.loss(10)
    for phone in phones:
        phone.ok("POST", "/v1/node/wake")
    for phone in phones:
        record.expect(until(lambda: record.note_kept(phone), 30), f"the answer of phone {phone.n} is not kept: {phone.brief()}")
    record.verdict([author])
    apart = [phone.brief() for phone in phones]
    net.heal("apart")
    for phone in phones:
        record.check_skipper(phone, set())
    return not record.wrong, "; ".join([*dict.fromkeys(record.wrong), str(dict(record.calls)), *apart])


launch(case)
