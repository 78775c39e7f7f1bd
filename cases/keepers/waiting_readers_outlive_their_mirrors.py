#!/usr/bin/env python3
"""Forty phones that reach only the keepers wake with a backlog of 2 MB each, at 10% loss, so that they wait for seven keepers of 10 Mbit/s. A third never stay awake for over 4 s.
An author writes on. Once there are mirrors, one is frozen and the other spare keepers are killed, and none of them comes back. Then a seat is killed and restarted.
Right (docs/mirrors.md): a mirror costs time and never a message. The readers that waited for it get everything from the seats, and each Sync brings all that was kept."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from mirrored import *


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = WideFleet(net, 10), Node(net).start().create(), Record(net)
    fleet.attach(author)
    phones, ended = [sleeper(author) for _ in range(40)], {}
    fix_neighbours([author, *phones, *fleet.keepers]), keep_apart([author, *phones])
    record.backlog(author, [4000] * 500), net.loss(10), record.write(author, 5)
    began = now()

    def catch_up(phone: Node) -> None:
        while phone not in ended and now() < began + 240:
            phone.ok("POST", "/v1/node/wake")
            if record.sync(phone, 4):
                ended[phone] = now() - began
            if phone.n % 3 == 0:
                phone.ok("POST", "/v1/node/sleep"), sleep(1)

    threads = [net.spawn(catch_up, phone) for phone in phones]
    assert until(lambda: len(fleet.mirrors()) >= 3, 40), "the fleet did not get three mirrors"
    sleep(5)
    waiting, frozen = len(phones) - len(ended), fleet.mirrors()[0]
    if "control" not in sys.argv:
        for spare in fleet.spares:
            spare.proc.send_signal(signal.SIGSTOP if spare is frozen else signal.SIGKILL)
        sleep(10), fleet.seats[0].kill(), sleep(3), fleet.start(fleet.seats[0])
    for thread in threads:
        thread.join()
    assert waiting > 10, "too few readers were left to wait"
    record.expect(len(ended) == len(phones), f"{len(phones) - len(ended)} readers had not caught up after four minutes")
    record.wrong += crashes(net)
    return record.verdict([author, *phones], f"{waiting} readers were behind when the mirrors failed; the last caught up after {max(ended.values(), default=0):.0f} s")


launch(case, 480)
