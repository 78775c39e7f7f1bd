#!/usr/bin/env python3
"""SKEIN LAST_RELEASE. The last release has no feed. Its fleet is upgraded one keeper at a time, the second by a kill, while the network loses 10% of all packets.
An old and a new phone send 100 messages a second between them. Two old and two new phones wake for a few seconds at a time, sync and answer.
One of each is killed between its wakes, and the new one of those has only 2 Mbit/s. The other old one is upgraded half way.
Right (docs/upgrading.md): a Sync by keepers that succeeds has brought every message that was kept before it began, and each phone has such Syncs.
In the end every log has every message once, each author's in the order of sending, and each answer after all that its author had read.
With `owned` the channel has an owner. With `control` all nodes are new from the start."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
import random
from collections.abc import Callable
from fleet import *

STAGE_SECONDS = 12
starting = threading.Lock()


def run_as(node: Node, binary: str, start: Callable[[], object] | None = None) -> Node:
    """Starts a node with that program. The rig takes the program from its network."""
    with starting:
        node.net.binary = node.binary = binary
        (start or node.start)()
    return node


def case(net: Net) -> tuple[bool, str]:
    new = net.binary
    old = net.binary = new if "control" in sys.argv else os.path.abspath(sys.argv[2])
    fleet = Fleet(net)
    first = run_as(Node(net), old).create(**({"owner_key": "11" * 32} if "owned" in sys.argv else {}))
    fleet.attach(first)
    assert kept(first, first.send("welcome"))
    writers = [first, run_as(Node(net), new).join(first)]
    sleepers = [run_as(Node(net), binary).join(first) for binary in (old, new, old, new)]
    for phone in sleepers:
        phone.ok("POST", "/sync?by=keepers", timeout=40)
        phone.ok("POST", "/v1/node/sleep")
    sh("tc", "qdisc", "add", "dev", f"v{sleepers[3].n}", *"root tbf rate 2mbit burst 8k latency 200ms".split())

    sent: dict[Node, list[str]] = {phone: [] for phone in writers + sleepers}
    known_kept: list[str] = []
    # follows maps each answer to the last message that its author had read.
    follows: dict[str, str] = {}
    syncs: dict[Node, list[bool]] = {phone: [] for phone in sleepers}
    wrong: list[str] = []
    running, upgrades = True, {phone: phone.binary for phone in sleepers}

    def write(author: Node) -> None:
        while running:
            sent[author].append(author.send(payload(f"m{len(sent[author])}", 200)))
            sleep(0.02)

    def note_kept(author: Node) -> None:
        while running:
            sleep(0.3)
            if sent[author] and kept(author, id := sent[author][-1]):
                known_kept.append(id)

    def wake_now_and_then(phone: Node, cold: bool) -> None:
        draw = random.Random(phone.n)
        while running:
            sleep(draw.uniform(1, 4))
            if cold or upgrades[phone] != phone.binary:
                phone.kill()
                run_as(phone, upgrades[phone])
            phone.ok("POST", "/v1/node/wake")
            owed = set(known_kept)
            synced = phone.call("POST", "/sync?by=keepers&wait=4")[0] == 204
            read = phone.ids()
            syncs[phone].append(synced)
            if synced and not owed <= set(read):
                wrong.append(f"phone {phone.n} was synced without {len(owed - set(read))} kept messages")
            sent[phone].append(phone.send(f"answer {len(sent[phone])}"))
            follows[sent[phone][-1]] = read[-1]
            sleep(draw.uniform(0, 1))
            phone.ok("POST", "/v1/node/sleep")

    net.loss(10)
    threads = [net.spawn(job, author) for author in writers for job in (write, note_kept)]
    threads += [net.spawn(wake_now_and_then, phone, i >= 2) for i, phone in enumerate(sleepers)]
    for i, keeper in enumerate(fleet.keepers):
        sleep(STAGE_SECONDS)
        keeper.proc.kill() if i == 1 else keeper.proc.terminate()
        keeper.proc.wait()
        run_as(keeper, new, lambda: fleet.start(keeper))
        if i == 1:
            upgrades[sleepers[0]] = new
    sleep(STAGE_SECONDS)
    running = False
    for thread in threads:
        thread.join()

    everything = {id for ids in sent.values() for id in ids}
    for phone in sleepers:
        phone.ok("POST", "/v1/node/wake")
    began = now()
    until(lambda: all(everything <= set(phone.ids()) for phone in sent), 90, 1)
    for phone in sent:
        log = phone.ids()
        place = {id: i for i, id in enumerate(log)}
        if lacks := everything - set(log):
            wrong.append(f"phone {phone.n} lacks {len(lacks)} messages")
        elif len(place) != len(log):
            wrong.append(f"phone {phone.n} has a message twice")
        elif any(place[a] > place[b] for ids in sent.values() for a, b in zip(ids, ids[1:])) or any(place[answer] < place[last] for answer, last in follows.items()):
            wrong.append(f"phone {phone.n} has messages out of order")
    wrong += [f"no Sync of phone {phone.n} succeeded" for phone in sleepers if not any(syncs[phone])]
    tally = ", ".join(f"{sum(syncs[phone])} of {len(syncs[phone])}" for phone in sleepers)
    return not wrong, "; ".join(wrong + [f"{len(everything)} messages, settled in {now() - began:.0f} s; Syncs that succeeded (upgraded, new, old, new and thin): {tally}"])


launch(case)
