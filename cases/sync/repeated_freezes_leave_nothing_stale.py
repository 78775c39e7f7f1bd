#!/usr/bin/env python3
"""Phones and keepers are frozen (SIGSTOP) again and again, for 0.5 to 8 s, while an author writes 40 messages a second. A node that is frozen twice in 20 s takes
itself for short of CPU, and keeps its sessions. Each phone is frozen in the middle of a Sync, so that old answers wait in its socket, and a new Sync is the first thing that it runs.
Half of the time it is cut off before it thaws. With `owned` the channel has an owner.
Right (docs/promises.md): a Sync by keepers brings all that was kept before it, and fails on a phone that is cut off. Such a phone does not say that it is synced
just after a freeze of over 5 s. No message is called kept while two keepers are frozen."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *
from owned_club import OWNER

SECONDS = 75


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = Fleet(net), Node(net).start().create(**({"owner_key": OWNER} if "owned" in sys.argv else {})), Record(net)
    fleet.attach(author)
    phones, counts = [sleeper(author) for _ in range(8)], collections.Counter()
    keep_apart([author, *phones]), net.loss(10), record.write(author, 40)
    end = now() + SECONDS

    def freeze(node: Node) -> None:
        if "control" not in sys.argv:
            node.proc.send_signal(signal.SIGSTOP)

    def freeze_phone(phone: Node) -> None:
        draw = random.Random(phone.n)
        phone.ok("POST", "/v1/node/wake")
        while now() < end:
            span, cut = draw.choice([0.5, 1.8, 2.3, 3, 6, 8]), draw.random() < 0.5
            record.sync(phone, 5), sleep(draw.uniform(0, 1))
            net.spawn(phone.call, "POST", "/sync?by=keepers&wait=12"), sleep(draw.uniform(0.001, 0.01)), freeze(phone), sleep(0.3)
            if cut:
                net.isolate(f"cut{phone.n}", phone)
            sleep(span - 0.3)
            synced, said = [], []
            calls = [net.spawn(lambda: synced.append(record.sync(phone, 3))), net.spawn(lambda: said.append(phone.status()["synced"]))]
            sleep(0.1), phone.proc.send_signal(signal.SIGCONT)
            for call in calls:
                call.join()
            record.expect(not (cut and synced[0]), f"a Sync succeeded on a phone that was cut off, after a freeze of {span} s")
            if cut and span > 5 and "control" not in sys.argv:
                record.expect(not said[0], f"a phone said that it was synced after a freeze of {span} s")
                record.expect(not phone.status()["synced"], f"a phone that is cut off said that it was synced 3 s after a freeze of {span} s")
            net.heal(f"cut{phone.n}"), counts.update(["phones"])

    def freeze_keepers() -> None:
        draw = random.Random(0)
        while now() < end:
            sleep(draw.uniform(3, 7))
            frozen = draw.sample(fleet.keepers, draw.choice([1, 1, 2]))
            for keeper in frozen:
                freeze(keeper)
            sleep(0.2)
            id = record.send(author)
            sleep(draw.choice([1.5, 2.5, 4, 7]))
            record.expect(len(frozen) < 2 or "control" in sys.argv or not author.ok("GET", f"/messages/{id}").get("kept"), "a message was kept by one keeper")
            for keeper in frozen:
                keeper.proc.send_signal(signal.SIGCONT), counts.update(["keepers"])

    for thread in [net.spawn(freeze_keepers), *(net.spawn(freeze_phone, phone) for phone in phones)]:
        thread.join()
    return record.verdict([author, *phones], f"freezes of {dict(counts)}")


launch(case, 300)
