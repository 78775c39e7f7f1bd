#!/usr/bin/env python3
"""SKEIN. In an owned channel at 15% loss and 60 messages a second, mentions wait because the push service answers 503. Meanwhile posts are redacted, members are banned, pause,
leave, move their endpoint and are restored, a send is retried, and keepers are killed. Then the service works again, and each keeper is frozen in turn.
Right (docs/mentions.md): every device gets exactly the mentions that it is still owed, and nothing goes to a service that is not listed."""
import os, sys
sys.dont_write_bytecode = True
from mentions import *
from owned_club import OWNER
from record import backup, unpack


def case(net: Net) -> tuple[bool, str]:
    fleet = Fleet(net)
    service, unlisted = Service("127.0.0.1", fleet.command("vapid").strip()), Service("127.0.0.2")
    fleet.flags = ("--push-service", service.url, "--vapid-key-file", fleet.dir + "/vapid.key", "--vapid-contact", "mailto:ops@example.org")
    for keeper in fleet.keepers:
        for mock in service, unlisted:
            net.spawn(net.inside(keeper.ns, mock.server).serve_forever)
        keeper.kill(), fleet.start(keeper)
    mod, record = Node(net).start().create(owner_key=OWNER), Mentions(net, service)
    fleet.attach(mod)
    ann, spammer = Node(net).start().join(mod), Node(net).start().join(mod)
    names = "plain", "banned", "paused", "leaver", "mover", "restored", "ended"
    phones = {name: sleeper(mod) for name in names}
    plain, banned, paused, leaver, mover, restored, ended = phones.values()
    phones["second"] = second = Node(net, "--asleep")
    unpack(backup(plain), second.dir)
    second.new_device().start().channel = plain.channel
    second.ok("POST", "/v1/node/wake"), second.ok("POST", "/sync?by=keepers", timeout=40), second.ok("POST", "/v1/node/sleep")
    for phone in phones.values():
        record.subscribe(phone)
    old_folder, everybody = backup(restored), ",".join(dict.fromkeys(record.keys.values()))

    def mention(author: Node, key: str, named: str = everybody) -> dict:
        sent = author.ok("POST", "/messages?mentions=" + named, key, {"Idempotency-Key": key})
        if not until(lambda: kept(author, sent["id"]), 40):
            raise RuntimeError(f"{key} was not kept")
        return sent

    def pushed(device: Device) -> set[str]:
        return {mod.ok("POST", "/v1/push", device.decrypt(body))["id"] for body in list(service.waiting[device.path].values())}

    for endpoint in unlisted.url + "/a", service.url + "/a/../../b", service.url + "@127.0.0.2/a", service.url + "/" + "a" * 1000, "nonsense", "#":
        status = plain.call("PUT", "/subscription", record.devices[plain].subscription | {"endpoint": endpoint}, timeout=40)[0]
        record.expect(status == 400, f"the endpoint {endpoint[:40]} gave {status}")
    for query, want in ("x", 400), (plain.key[:-2], 400), (",".join([plain.key] * 33), 413):
        status = ann.call("POST", "/messages?mentions=" + query, "bad")[0]
        record.expect(status == want, f"mentions={query[:20]} gave {status}")

    net.loss(15), record.write(mod, 60)
    service.status = 503
    first, doomed, spam = mention(ann, "first"), mention(ann, "doomed"), mention(spammer, "spam")
    only_plain = mention(ann, "retried", plain.key)
    record.expect(mention(ann, "retried")["id"] == only_plain["id"], "a retry made another message")
    fleet.keepers[0].kill()
    mod.ok("POST", "/redactions", {"posts": [doomed["post"]]}, timeout=40)
    mod.ok("PUT", f"/members/{spammer.key}", {"role": "none", "redact": True}, timeout=40)
    mod.ok("PUT", f"/members/{banned.key}", {"role": "none"}, timeout=40)
    paused.ok("POST", "/pause"), leaver.ok("DELETE", "", timeout=40), ended.ok("PUT", "/subscription", {"endpoint": ""}, timeout=40)
    former, record.devices[mover] = record.devices[mover], Device(service, "/moved")
    record.devices[mover].subscription["endpoint"] += "?token=a%2Bb"
    record.devices[mover].path += "?token=a%2Bb"
    mover.ok("PUT", "/subscription", record.devices[mover].subscription, timeout=40)
    restored.kill(), unpack(old_folder, restored.dir), restored.start()
    restored.ok("PUT", "/subscription", record.devices[restored].subscription, timeout=40)
    fleet.start(fleet.keepers[0]), await_whole(fleet)
    fleet.keepers[1].kill(), shutil.rmtree(fleet.keepers[1].dir), fleet.start(fleet.keepers[1]), await_whole(fleet)
    in_pause = mention(ann, "in the pause")
    service.status = 201

    later, waits = [], []
    for keeper in fleet.keepers:
        keeper.proc.send_signal(signal.SIGSTOP)
        later.append(mention(ann, f"without {keeper.n}")["id"])
        began = now()
        record.expect(until(lambda: later[-1] in pushed(record.devices[plain]), 30, 0.25), f"no push while keeper {keeper.n} is frozen")
        waits.append(round(now() - began, 1))
        keeper.proc.send_signal(signal.SIGCONT), await_whole(fleet)
    record.expect(not pushed(record.devices[paused]), "a paused phone was pushed to")
    paused.ok("POST", "/resume"), sleep(5), paused.ok("POST", "/v1/node/sleep")
    last = mention(ann, "last")["id"]
    record.stop()

    standing = {first["id"], in_pause["id"], *later, last}
    owed = {name: set() for name in phones} | {"mover": standing, "restored": standing} | dict.fromkeys(("plain", "second"), standing | {only_plain["id"]})
    owed["paused"] = {last}
    until(lambda: all(pushed(record.devices[phones[name]]) >= ids for name, ids in owed.items()), 45, 1), sleep(10)
    for name, ids in owed.items():
        got = pushed(record.devices[phones[name]])
        record.expect(not ids - got, f"{name} lacks {len(ids - got)} pushes")
        record.expect(not got & {doomed["id"], spam["id"]}, f"{name} was pushed an erased message")
        record.expect(got <= (standing if name == "paused" else ids), f"{name} got {len(got - ids)} pushes that it is not owed")
    record.expect(not pushed(former), "a former endpoint was pushed to")
    record.expect(not unlisted.posts, "a service that is not listed got a post")
    summary = plain.ok("GET", "/v1/summaries")["summaries"][0]
    record.expect(sorted(summary.get("mentions", [])) == sorted(owed["plain"]), f"the summary lists {summary.get('mentions')}")
    for phone in plain, second:
        phone.ok("POST", "/v1/node/wake"), phone.ok("POST", "/sync?by=keepers&wait=60", timeout=80)
        record.expect({m["id"] for m in phone.log() if m.get("mentioned")} == owed["plain"], f"phone {phone.n} marks the wrong messages")
    figures = f"{len(record.texts)} other messages; with a frozen keeper pushes took {waits} s; after Resume {len(pushed(record.devices[paused]))} pushes; answers {dict(service.posts)}"
    return not record.wrong, "; ".join([*dict.fromkeys(record.wrong), figures])


launch(case)
