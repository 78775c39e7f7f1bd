#!/usr/bin/env python3
"""Six phones sleep through 1.5 MB, and wake together at 10% loss. The keepers are told that they have 1 Mbit/s each, and would need 75 s. One of the four members that are awake is killed meanwhile.
Right: within 19 s, and so before a visit ends, keepers end each phone's sync, and its log is whole."""
from concurrent.futures import ThreadPoolExecutor
from time import monotonic

from fleet import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net, "--uplink", "1"), Node(net).start().create()
    fleet.attach(ann)
    others = [Node(net).start().join(ann) for _ in range(9)]
    sleepers = others[3:]
    for phone in others:
        until(lambda: phone.call("POST", "/sync?by=keepers")[0] == 204, 30)
    sleep(3)
    for phone in sleepers:
        phone.ok("POST", "/v1/node/sleep")
    ids = [ann.send(f"{i} " + "x" * 15_000) for i in range(100)]
    until(lambda: kept(ann, ids[-1]), 60)
    sleep(8)
    net.loss(10)

    def wake(phone: Node) -> bool:
        phone.ok("POST", "/v1/node/wake")
        return phone.call("POST", "/sync?by=keepers&wait=19", timeout=30)[0] == 204 and phone.ids() == ids

    began = monotonic()
    with ThreadPoolExecutor(len(sleepers)) as pool:
        wakes = pool.map(wake, sleepers)
        sleep(2)
        others[0].kill()
        whole = sum(wakes)
    return whole == len(sleepers), f"{whole} of {len(sleepers)} phones had the backlog after {monotonic() - began:.1f} s"


launch(case)
