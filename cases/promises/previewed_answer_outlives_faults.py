#!/usr/bin/env python3
"""Phones that are far behind preview and answer. One is then killed, one restored from a copy with the answer in its outbox, one from a copy before its preview,
and one skips and is killed. Last, a phone answers and all keepers die for good.
Right (docs/previews.md): every log has each answer once, after all that its author had previewed. The skipper's log has what it previewed."""
import sys
sys.dont_write_bytecode = True
from backups import backup, restore
from previews import *


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = Fleet(net), Node(net).start().create(), Previews(net)
    fleet.attach(author)
    killed, restored, set_back, skipper = phones = [sleeper(author) for _ in range(4)]
    backlog = record.backlog(author, [3000] * 600)
    net.loss(10)
    early = backup(set_back)
    for phone in phones:
        thin(phone, 1)
    for phone in killed, restored, set_back, skipper:
        record.answer(phone, record.page(phone)[-1]["id"])
    killed.kill(), killed.start()
    copy = backup(restored)
    for phone in killed, restored, set_back:
        phone.ok("POST", "/v1/node/wake")
    for phone in killed, restored, set_back:
        record.expect(record.note_kept(phone), f"the answer of phone {phone.n} was not kept during its catch-up")
        record.expect(not phone.has(backlog[-1]), "the catch-up was over too soon")
    record.shown[skipper].add(skipper.ok("GET", f"/preview/{backlog[20]}")["id"])
    skipper.ok("POST", "/skip", timeout=40), skipper.kill(), skipper.start(), skipper.ok("POST", "/v1/node/wake")
    for phone, tar in (restored, copy), (set_back, early):
        phone.kill(), restore(phone, tar, author.channel)
        status = phone.call("POST", "/skip")[0]
        record.expect(status == 429, f"a skip of a recovering node gave {status}")
        record.page(phone), phone.ok("POST", "/v1/node/wake"), thin(phone, 100)
    for phone in restored, set_back:  # a recovery needs every member awake
        record.answer(phone, backlog[-1])

    thin(killed, 100), record.verdict([author, killed, restored, set_back])
    record.check_skipper(skipper, record.shown[skipper])

    bereft = sleeper(author)
    record.backlog(author, [3000] * 200), record.answer(bereft, record.page(bereft)[-1]["id"])
    for keeper in fleet.keepers:
        keeper.kill()
    bereft.kill(), bereft.start(), bereft.ok("POST", "/v1/node/wake")
    for phone in author, bereft:
        until(lambda: len(phone.ids()) == len(record.texts), 60, 1)
        record.check_log(phone)
    return not record.wrong, "; ".join([*dict.fromkeys(record.wrong), str(dict(record.calls))])


launch(case)
