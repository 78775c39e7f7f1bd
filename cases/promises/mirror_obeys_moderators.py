#!/usr/bin/env python3
"""In a busy owned channel with mirrors, at 10% loss, phones are shut out while they follow a mirror: by a ban, by a revocation, and by bans while that mirror is cut off
from the seats or frozen for 1 s. A fifth phone reads a backlog from a mirror that is cut off for good. Posts are redacted while a sixth reads towards them from a mirror, which is cut off for 1 s then.
Right (docs/mirrors.md): nothing sent from 1 s after the keepers have a ban reaches its phone, and no such phone's Sync succeeds. The lone mirror stops within its lease of 2 s
and what is in flight. After its Sync the reader shows the posts as erased, and its files do not have them."""
import sys
sys.dont_write_bytecode = True
from mirrored import *
from owned_club import OWNER


def case(net: Net) -> tuple[bool, str]:
    fleet, mod, record = WideFleet(net, 10, size=8), Node(net).start().create(owner_key=OWNER), Record(net)
    fleet.attach(mod)
    author, *others = (sleeper(mod) for _ in range(25))
    pool = []
    for _ in range(14):
        phone = Node(net).start().join(mod.ok("POST", "/invites", {"role": "writer"})["invite"])
        phone.ok("POST", "/sync?by=keepers", timeout=40), phone.ok("POST", "/v1/node/sleep"), pool.append(phone)
    mod.ok("POST", "/sync?by=keepers", timeout=40)
    fix_neighbours([mod, author, *others, *pool, *fleet.keepers]), keep_apart([mod, author, *others, *pool])
    author.ok("POST", "/v1/node/wake"), net.loss(10), record.write(author, 20, 2000)
    for phone in others:
        wake_often(record, phone, checked=False)
    assert until(lambda: len(fleet.mirrors()) > 2, 40), "too few keepers became mirrors"

    def at_a_mirror(caught_up: bool) -> tuple[Node, Node]:
        """Returns a further phone, and the mirror that it is reading."""
        for phone in 3 * pool:
            counts = bytes_between(fleet.spares, phone)
            thin(phone, 50 if caught_up else 2), phone.ok("POST", "/v1/node/wake")
            if caught_up:  # a long catch-up may end in the mesh, so it wakes once more
                record.sync(phone, 20), phone.ok("POST", "/v1/node/sleep"), phone.ok("POST", "/v1/node/wake"), record.sync(phone, 20)
                counts = bytes_between(fleet.spares, phone)
            source = until(lambda: [k for k, got in counts().items() if got > 30_000], 1.5)
            if source:
                pool.remove(phone)
                return phone, source[0]
            phone.ok("POST", "/v1/node/sleep")
        raise RuntimeError("too few phones read from mirrors")

    out_since: dict[Node, float] = {}
    for way in "ban", "revocation", "cut", "freeze":
        phone, mirror = at_a_mirror(True)
        if way == "cut":
            net.cut("lone", [mirror], fleet.seats)
        if way == "freeze":
            mirror.proc.send_signal(signal.SIGSTOP)
        net.cut("only the mirror", [phone], [k for k in fleet.keepers if k is not mirror])
        if way == "revocation":
            invite = next(m["invite"] for m in mod.ok("GET", "/members")["members"] if m["key"] == phone.key)
            mod.ok("POST", f"/invites/{invite}/revoke", {"except": [phone.key], "partial": True}, timeout=40)
        else:
            mod.ok("PUT", f"/members/{phone.key}", {"role": "none"}, timeout=40)
        mod.ok("POST", "/sync?by=keepers", timeout=40)
        out_since[phone] = now()
        sleep(1), net.heal("lone"), mirror.proc.send_signal(signal.SIGCONT), sleep(3), net.heal("only the mirror")

    phone, mirror = at_a_mirror(False)
    net.cut("lone", [mirror], fleet.seats), net.cut("only the mirror", [phone], [k for k in fleet.keepers if k is not mirror]), sleep(3)
    counts = bytes_between([mirror], phone)
    sleep(2), record.expect(counts()[mirror] < 10_000, f"a mirror sent {counts()[mirror]} bytes from 3 s after it was cut off")
    net.heal("lone"), net.heal("only the mirror"), phone.ok("POST", "/v1/node/sleep")

    mod.ok("POST", "/sync?by=keepers", timeout=40)
    doomed = record.sent[author][-300:-100:10]
    posts = [mod.ok("GET", f"/messages/{id}")["post"] for id in doomed]
    reader, mirror = at_a_mirror(False)
    mod.ok("POST", "/redactions", {"posts": posts[:10]}, timeout=40), net.cut("lone", [mirror], fleet.seats)
    mod.ok("POST", "/redactions", {"posts": posts[10:]}, timeout=40)
    assert not reader.has(doomed[-1]), "the read was over before the redaction"
    sleep(1), net.heal("lone"), thin(reader, 20)
    record.expect(record.sync(reader, 60), f"the reader's Sync failed: {reader.brief()}")
    record.expect(all(reader.ok("GET", f"/messages/{id}").get("erased") for id in doomed), "after its Sync the reader shows a redacted post")
    record.stop(), net.loss(0)
    files = filter(os.path.isfile, glob.glob(reader.dir + "/**", recursive=True))
    texts = b" ".join(text for path in files for _, text in stored(path).parts(b"a text of over one block"))
    record.expect(record.texts[record.sent[author][0]][:40].encode() in texts, "the search of the reader's files finds nothing")
    record.expect(not any(record.texts[id][:40].encode() in texts for id in doomed), "the reader's files have a redacted post")

    latest = []
    for phone, since in out_since.items():
        record.expect(not record.sync(phone, 3), f"phone {phone.n} is shut out, and its Sync succeeded")
        latest.append(max(record.sent_at[id] for id in phone.ids()) - since)
        record.expect(latest[-1] < 1, f"phone {phone.n} got a message that was sent {latest[-1]:.1f} s after it was shut out")
    record.wrong += crashes(net)
    return record.verdict([mod, author, reader, *others], "the last messages of those shut out were sent at " + ", ".join(f"{t:+.2f} s" for t in latest))


launch(case, 330)
