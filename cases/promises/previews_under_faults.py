#!/usr/bin/env python3
"""Two authors write at 15% loss. Phones open the app, preview, answer, perhaps skip, and sleep again. Keepers and phones are killed and frozen in mid-call.
Right (docs/previews.md): pages are in order. Every log has each message once, and an answer after all that its author had previewed. A skipper lacks only what a gap stands for."""
import sys
sys.dont_write_bytecode = True
from previews import *


def case(net: Net) -> tuple[bool, str]:
    fleet, first, record = Fleet(net), Node(net).start().create(), Previews(net)
    fleet.attach(first)
    second, plain, other, skipper = (sleeper(first) for _ in range(4))
    automatic = sleeper(first, skip_behind=150)
    phones = [plain, other, skipper, automatic]
    second.ok("POST", "/v1/node/wake"), record.backlog(first, [2000] * 600)
    net.loss(15), record.write(first, 30, 1000), record.write(second, 10)
    end = now() + 45

    def use(phone: Node) -> None:
        thin(phone, 1)
        while now() < end:
            if page := record.page(phone):
                record.page(phone, "limit=20&before=" + page[0]["position"])
                record.page(phone, "follow=true&after=" + page[-1]["position"])
                record.calls["summaries", phone.call("GET", "/v1/summaries?wait=5")[0]] += 1
                if phone is skipper and random.random() < 0.7:
                    record.calls["skip", phone.call("POST", "/skip?wait=8")[0]] += 1
                phone.call("POST", "/v1/node/wake")
                record.answer(phone, random.choice(page)["id"])
                sleep(random.uniform(0, 2)), phone.call("POST", "/v1/node/sleep")
            sleep(random.uniform(0.2, 7 if phone in (skipper, automatic) else 2))
        thin(phone, 100)

    def hit_keepers() -> None:
        while now() < end:
            keeper = random.choice(fleet.keepers)
            if random.random() < 0.5:
                keeper.kill(), sleep(2), fleet.start(keeper)
            else:
                keeper.proc.send_signal(signal.SIGSTOP), sleep(3), keeper.proc.send_signal(signal.SIGCONT)
            sleep(3)

    def hit_phones() -> None:
        while now() < end:
            phone = random.choice(phones)
            phone.kill(), phone.start(), sleep(random.uniform(1, 3))

    for thread in [net.spawn(hit_keepers), net.spawn(hit_phones), *(net.spawn(use, phone) for phone in phones)]:
        thread.join()
    for phone in skipper, automatic:
        phone.ok("POST", "/v1/node/wake")
    record.verdict([first, second, plain, other])
    for phone in skipper, automatic:
        record.check_skipper(phone, set())
    return not record.wrong, "; ".join([*dict.fromkeys(record.wrong), f"{len(record.texts)} messages, {len(record.after)} answers", str(dict(record.calls))])


launch(case)
