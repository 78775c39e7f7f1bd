#!/usr/bin/env python3
"""SKEIN RELEASE... For each earlier release, its own program writes three members' folders: two channels, short and long messages with keys,
a log that retention has trimmed, and unsent messages. If the release has keepers, a fleet holds one channel. One member is stopped, and the others are killed.
Right (docs/upgrading.md): in this release each folder has the same key, messages, IDs and positions. A stored position reads on, a retry returns the first ID,
the unsent messages arrive, and an old invite works. The keepers alone give a newcomer the history, and the fleet's folder still commands them."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *


def rows(messages: list[dict]) -> list[tuple]:
    return [(m["position"], m["id"], m["author"], m["payload"], bool(m.get("late")), bool(m.get("repeat"))) for m in messages]


def check_release(net: Net, new: str, old: str) -> list[str]:
    wrong, net.binary = [], old
    def expect(holds: object, otherwise: str) -> None:
        if not holds:
            wrong.append(f"{os.path.basename(old)}: {otherwise}")
    def turn_to(channel: str) -> None:
        for node in nodes:
            node.channel = channel

    has_keepers = subprocess.run([old, "keeper", "init", tempfile.mkdtemp(dir=net.folder) + "/probe"], capture_output=True).returncode == 0
    shutil.rmtree(net.folder + "/fleet", ignore_errors=True)  # that of the release before
    fleet = Fleet(net) if has_keepers else None
    nodes = ann, bob, cy = [Node(net).start() for _ in range(3)]
    invites, sent = {}, collections.defaultdict(dict)
    for limit in {}, {"retain_bytes": 100_000}:
        ann.create()
        if fleet and not limit:
            fleet.attach(ann)
        invites[ann.channel] = ann.invite()
        bob.join(ann), cy.join(ann, **limit), linked(nodes)
        for i in range(300):
            author, text = nodes[i % 3], payload(f"key{i}", 40_000 if i % 60 == 7 else 1500)
            sent[ann.channel][author.send(text, f"key{i}")] = author, text, f"key{i}"
            sleep(0.01)
        last = list(sent[ann.channel])[-3:]
        assert until(lambda: all(set(last) <= set(n.ids()) and not n.status()["outbox"] for n in nodes) and len(ann.ids()) == len(bob.ids()) == 300, 60), "the history did not spread"
        assert limit or not fleet or all(kept(sent[ann.channel][id][0], id) for id in last), "the history was not kept"
    assert until(lambda: len(cy.ids()) < 200, 30), "retention did not trim"
    first, history = next(iter(invites)), set(next(iter(sent.values())))

    net.isolate("away", bob), sleep(1)
    before, unsent = {}, {}
    for channel in invites:
        turn_to(channel)
        unsent[channel] = [bob.send(f"unsent {i}", f"unsent{i}") for i in range(20)]
        sent[channel].update((id, (bob, f"unsent {i}", f"unsent{i}")) for i, id in enumerate(unsent[channel]))
        sleep(1)
        before.update(((channel, n), (n.key, rows(n.log()))) for n in nodes)
    ann.proc.terminate(), ann.proc.wait()
    for node in bob, cy, *(fleet.keepers if fleet else []):
        node.kill()

    net.binary = new
    if fleet:
        for keeper in fleet.keepers:
            fleet.start(keeper)
        await_whole(fleet)
        early = Node(net).start().join(invites[first])
        early.ok("POST", "/sync?by=keepers", timeout=40)
        expect(set(early.ids()) == history, "the keepers alone did not give the history")
        fleet.attach(early.create(), "later")
        expect(kept(early, early.send("new channel")), "a new pass of the old fleet does not work")
        early.kill(), fleet.replace(0), await_whole(fleet)
    for node in nodes:
        node.start()
    for (channel, node), (key, log) in before.items():
        turn_to(channel)
        middle = len(log) // 2
        if node is bob:  # in a busy channel an author logs its messages only once they are batched, or it has waited for that
            expect(until(lambda: set(unsent[channel]) <= set(bob.ids()), 30), "the unsent messages are not in their author's log")
            logged = {row[1] for row in log}
            log = log + [row for row in rows(bob.log()) if row[1] in unsent[channel] and row[1] not in logged]
        expect((node.key, rows(node.log())) == (key, log), f"member {node.n} has another key or log")
        expect(rows(node.call("GET", f"/messages?limit=1000&after={log[middle][0]}")[1].get("messages", [])) == log[middle + 1:], "a stored position does not read on")
        held = {row[1] for row in log} | set(unsent[channel])
        retries = [(id, node.post(text, send_key)[1].get("id")) for id, (author, text, send_key) in sent[channel].items() if author is node and id in held]
        expect(retries and all(id == again for id, again in retries), f"a retry of member {node.n} got another ID")
        expect(node is not bob or node.status()["outbox"] == 20, "the outbox has changed")
    net.heal("away")
    newcomer = Node(net).start()
    for channel, invite in invites.items():
        turn_to(channel), newcomer.join(invite)
        texts = {id: text for id, (_, text, _) in sent[channel].items()}
        for node in ann, bob, newcomer:
            until(lambda: len(node.ids()) >= len(texts), 60, 0.5)
            log = node.log()
            expect(len(log) == len(texts) and {m["id"]: base64.b64decode(m["payload"]).decode() for m in log} == texts, f"member {node.n} does not have each message once: {node.brief()}")
        expect(until(lambda: set(unsent[channel]) <= set(cy.ids()) and not bob.status()["outbox"], 60, 0.5), "the unsent messages did not arrive, or are not confirmed")
    for node in *nodes, newcomer, *(fleet.keepers if fleet else []):
        node.kill()
    print(f"{os.path.basename(old)}, {'with' if fleet else 'without'} keepers: {wrong or 'whole'}")
    return wrong


def case(net: Net) -> tuple[bool, str]:
    new, releases = net.binary, [os.path.abspath(word) for word in sys.argv[2:] if word != "control"]
    wrong = [line for old in releases for line in check_release(net, new, new if "control" in sys.argv else old)]
    return bool(releases) and not wrong, "; ".join([*wrong, f"{len(releases)} releases"])


launch(case, 600)
