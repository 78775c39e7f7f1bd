#!/usr/bin/env python3
"""Six awake phones that reach only their keepers each send two messages a second. No packet is lost. The operator restarts the keepers as
the manual says: each is down for 8 s, and the next is stopped once /healthz succeeds. Each listing of a folder takes 50 ms, as on a cold disk.
Right (docs/keepers.md, docs/upgrading.md): the fleet goes on serving, so every message is kept within 5 s.
With `control` each keeper has one core, and so one socket. With `quick` nothing is delayed. With `brief` each is down for 2 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ.get("RIG", os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises")))
from feeds import *


def start_slowly(fleet: Fleet, keeper: Node) -> None:
    slow = [] if "quick" in sys.argv else "strace -D -f --seccomp-bpf -qq -o /dev/null -e trace=getdents64 -e inject=getdents64:delay_enter=50000".split()
    cores = ["taskset", "-c", str(min(os.sched_getaffinity(0)))] if "control" in sys.argv else []
    command = [*cores, *slow, fleet.net.binary, "keeper", "run", keeper.dir, *fleet.flags]
    keeper.proc = fleet.net.inside(keeper.ns, lambda: subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
    assert keeper.proc.stdout.readline(), "the keeper did not start"


def healthy(keeper: Node) -> bool:
    connection = keeper.dial(10)
    connection.request("GET", "/healthz")
    return connection.getresponse().status == 200


def case(net: Net) -> tuple[bool, str]:
    assert len(os.sched_getaffinity(0)) > 1, "this takes two cores"
    fleet, first = Fleet(net, "--metrics", "127.0.0.1:7001"), Node(net).start().create()
    fleet.attach(first)
    phones = [first, *(Node(net).start().join(first) for _ in range(5))]
    for phone in phones:
        phone.ok("POST", "/sync?by=keepers", timeout=40)
    keep_apart(phones)
    waits, writing = collections.Counter(), True

    def write(phone: Node) -> None:
        while writing:
            id, began = phone.send("line"), now()
            until(lambda: kept(phone, id), 60)
            waits[phone] = max(waits[phone], round(now() - began, 1))
            sleep(0.5)

    threads = [net.spawn(write, phone) for phone in phones]
    for keeper in fleet.keepers:
        keeper.proc.terminate(), keeper.proc.wait(), sleep(2 if "brief" in sys.argv else 8)
        start_slowly(fleet, keeper)
        assert until(lambda: healthy(keeper), 30), "the keeper is not healthy"
    sleep(3)
    writing = False
    for thread in threads:
        thread.join()
    return max(waits.values()) < 5, f"each phone's longest wait for `kept`, in seconds: {sorted(waits.values())}"


launch(case)
