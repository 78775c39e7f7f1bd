#!/usr/bin/env python3
"""Three authors that reach only the keepers send 150 messages a second, with 10% loss. Each keeper in turn is killed, and then cut off from
its siblings, so the packer dies and the keepers log in different orders. Two readers wake briefly, each time with another keeper out of reach.
A third follows. Right (docs/feed.md): messages are kept during each fault, no Sync lacks a kept one, and every log has every message once and in order."""
import sys
sys.dont_write_bytecode = True
from feeds import *


def case(net: Net) -> tuple[bool, str]:
    fleet, first, record = Fleet(net), Node(net).start().create(), Record(net)
    fleet.attach(first)
    authors = [first, sleeper(first), sleeper(first)]
    *wakers, follower = (sleeper(first) for _ in range(3))
    phones = [*authors, *wakers, follower]
    keep_apart(phones), net.loss(10), follower.ok("POST", "/v1/node/wake")
    for author in authors:
        author.ok("POST", "/v1/node/wake"), record.write(author, 50)

    def wake_now_and_then(phone: Node) -> None:
        draw = random.Random(phone.n)
        while record.writing:
            net.cut(f"shun{phone.n}", [phone], [draw.choice(fleet.keepers)]), sleep(draw.uniform(0.5, 3))
            phone.ok("POST", "/v1/node/wake"), record.sync(phone, 3), record.send(phone), phone.ok("POST", "/v1/node/sleep")
        net.heal(f"shun{phone.n}")
    record.threads += [net.spawn(wake_now_and_then, phone) for phone in wakers]

    def goes_on(when: str) -> str:
        began, ids = now(), {author: len(record.sent[author]) + 10 for author in authors}
        record.expect(until(lambda: all(record.kept[author] > count for author, count in ids.items()), 20), f"nothing is kept {when}")
        record.expect(until(lambda: follower.state(record.sent[first][ids[first]]) == "confirmed", 20), f"the follower gets nothing {when}")
        took = now() - began
        sleep(max(0, 6 - took))
        return f"{took:.1f}"

    sleep(3)
    delays = []
    for keeper in fleet.keepers:
        keeper.kill(), delays.append(goes_on(f"with keeper {keeper.n} dead")), fleet.start(keeper), await_whole(fleet)
        net.cut("alone", [keeper], fleet.keepers), delays.append(goes_on(f"with keeper {keeper.n} cut off")), net.heal("alone"), await_whole(fleet)
    return record.verdict(phones, "seconds from each fault until the follower had a new message: " + " ".join(delays))


launch(case)
