#!/usr/bin/env python3
"""SKEIN FIFTH_RELEASE. A fleet is upgraded one keeper at a time, each after the last one's /healthz, while two phones send in an open and an owned channel at 10% loss.
While each keeper is down, a member is banned, a phone subscribes and a pass is attached. Then all phones sleep, and each folder is lost in turn.
Right (docs/keepers.md): a newcomer's Sync by keepers brings every kept message and every ban, no banned member reads on, each subscriber is pushed, and each pass still works.
With `control` the keepers are new from the start. With `wipe` each keeper also loses its folder as it is upgraded, and so refills from old siblings."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, subscribe

def healthy(keeper: Node) -> bool:
    try:
        c = keeper.dial(5)
        c.request("GET", "/healthz")
        return c.getresponse().status == 200
    except DOWN:
        return False

def case(net: Net) -> tuple[bool, str]:
    new, net.binary = net.binary, net.binary if "control" in sys.argv else os.path.abspath(sys.argv[2])
    gateway, fleet = Gateway(net), Fleet(net, "--push-gateway", Gateway.url, "--metrics", "127.0.0.1:7001")
    mod, ann = Node(net).start().create(owner_key="11" * 32), Node(net).start().create()
    for author in mod, ann:
        fleet.attach(author), kept(author, author.send("welcome"))
    spammers, sleepers = ([Node(net).start().join(mod) for _ in fleet.keepers] for _ in range(2))
    for phone in spammers + sleepers:
        phone.ok("POST", "/sync?by=keepers", timeout=40), phone.ok("POST", "/v1/node/sleep")
    net.binary, invites, sent, rolling, pushes, wrong = new, {a: a.invite() for a in (mod, ann)}, {mod: [], ann: []}, True, [], []
    def write(author: Node) -> None:
        while rolling:
            sent[author].append(author.send(payload(f"m{len(sent[author])}", 200))), sleep(0.02)
    def restart(k: Node, wipe: bool) -> None:
        wipe and shutil.rmtree(k.dir), fleet.start(k)
        if not until(lambda: healthy(k), 40):
            wrong.append(f"keeper {k.n} did not get healthy")
    net.loss(10)
    writers, secrets = [net.spawn(write, author) for author in sent], []
    for i, k in enumerate(fleet.keepers):
        sleep(2), k.proc.terminate(), k.proc.wait()
        mod.ok("PUT", f"/members/{spammers[i].key}", {"role": "none"}, timeout=40), mod.ok("POST", "/sync?by=keepers", timeout=40), secrets.append(mod.send("secret"))
        sleepers[i].ok("POST", "/v1/node/wake"), pushes.append(subscribe(gateway, sleepers[i])), sleepers[i].ok("POST", "/v1/node/sleep")
        fleet.attach(ann, f"spare{i}"), restart(k, "wipe" in sys.argv)
    rolling = False
    for author, writer in zip(sent, writers):
        writer.join()
        if not until(lambda: kept(author, sent[author][-1]), 20):
            wrong.append("the last message was not kept")
        author.ok("POST", "/v1/node/sleep")
    net.loss(0)
    for k in fleet.keepers:
        k.kill(), restart(k, True)
    for author in sent:
        reader = Node(net).start().join(invites[author])
        reader.ok("POST", "/sync?by=keepers&wait=30", timeout=40)
        if lacks := set(sent[author]) - set(reader.ids()):
            wrong.append(f"a newcomer lacks {len(lacks)} messages")
        if author is mod:
            wrong += [f"ban {i} is gone" for i, s in enumerate(spammers) if s.key in str(reader.ok("GET", "/members"))]
        reader.kill()
    for i, spammer in enumerate(spammers):
        spammer.ok("POST", "/v1/node/wake"), spammer.call("POST", "/sync?wait=2")
        if spammer.has(secrets[i]):
            wrong.append(f"banned member {i} reads on")
    mod.ok("POST", "/v1/node/wake"), ann.ok("POST", "/v1/node/wake")
    news = mod.send("news")
    wrong += [f"subscriber {i} is not pushed" for i, got in enumerate(pushes) if not until(lambda: any(p["id"] == news for p in got), 15)]
    for account in "app", "spare0", "spare1", "spare2":
        fleet.command("revoke", account)
    for i in range(3):
        fleet.command("revoke", f"spare{i}", "--undo")
        if not kept(ann, ann.send(f"under pass {i}")):
            wrong.append(f"pass {i} is gone")
        fleet.command("revoke", f"spare{i}")
    return not wrong, "; ".join(wrong) or f"{sum(map(len, sent.values()))} messages, and three each of bans, subscriptions and passes, are all there"

launch(case)
