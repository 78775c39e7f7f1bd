#!/usr/bin/env python3
"""In a busy owned channel, phones that reach only the keepers follow the feed. One is banned. Another is shut out by a revocation. A third is
banned while the keeper that it follows is frozen for 6 s. Posts are redacted while a fourth is reading towards them, beside a frozen keeper too.
Right (docs/feed.md, docs/abuse.md): nothing sent from 2 s after a ban reaches its phone, and no such phone's Sync succeeds. After its Sync the
reader shows the posts as erased, and its files do not have them."""
import sys
sys.dont_write_bytecode = True
from feeds import *
from owned_club import OWNER


def case(net: Net) -> tuple[bool, str]:
    fleet, mod, record = Fleet(net), Node(net).start().create(owner_key=OWNER), Record(net)
    fleet.attach(mod)
    author, reader, banned, beside_frozen = (sleeper(mod) for _ in range(4))
    revoked = Node(net).start().join(mod.ok("POST", "/invites", {"role": "writer"})["invite"])
    revoked.ok("POST", "/sync?by=keepers", timeout=40), revoked.ok("POST", "/v1/node/sleep"), mod.ok("POST", "/sync?by=keepers", timeout=40)
    keep_apart([mod, author, reader, banned, beside_frozen, revoked])
    author.ok("POST", "/v1/node/wake")
    backlog = record.backlog(author, [3000] * 600)
    net.loss(10), record.write(author, 40)

    out_since: dict[Node, float] = {}
    for phone in banned, revoked, beside_frozen:
        phone.ok("POST", "/v1/node/wake")
        assert record.sync(phone, 20) and record.sync(phone, 20), "a member could not sync"
        keeper = source_of(phone, fleet)
        if phone is beside_frozen:
            keeper.proc.send_signal(signal.SIGSTOP)
            net.cut("only the frozen one", [phone], [k for k in fleet.keepers if k is not keeper])
        if phone is revoked:
            invite = next(m["invite"] for m in mod.ok("GET", "/members")["members"] if m["key"] == phone.key)
            mod.ok("POST", f"/invites/{invite}/revoke", {"except": [phone.key]}, timeout=40)
        else:
            mod.ok("PUT", f"/members/{phone.key}", {"role": "none"}, timeout=40)
        out_since[phone] = now()
        if phone is beside_frozen:
            # It wakes with the author's deposits in reach, and its siblings not yet.
            net.cut("alone", [keeper], [*fleet.keepers, mod]), sleep(6), keeper.proc.send_signal(signal.SIGCONT), sleep(4)
            net.heal("alone"), net.heal("only the frozen one"), await_whole(fleet)

    mod.ok("POST", "/sync?by=keepers", timeout=40)
    doomed = backlog[100::25]
    posts = [mod.ok("GET", f"/messages/{id}")["post"] for id in doomed]
    thin(reader, 1.5), reader.ok("POST", "/v1/node/wake"), sleep(1)
    keeper = source_of(reader, fleet)
    mod.ok("POST", "/redactions", {"posts": posts[:10]}, timeout=40)
    keeper.proc.send_signal(signal.SIGSTOP)
    mod.ok("POST", "/redactions", {"posts": posts[10:]}, timeout=40)
    assert not reader.has(doomed[-1]), "the read was over before the redaction"
    sleep(1), keeper.proc.send_signal(signal.SIGCONT)
    record.expect(record.sync(reader, 60), f"the reader's Sync failed: {reader.brief()}")
    record.expect(all(reader.ok("GET", f"/messages/{id}").get("erased") for id in doomed), "after its Sync the reader shows a redacted post")

    record.stop()
    files = filter(os.path.isfile, glob.glob(reader.dir + "/**", recursive=True))
    texts = b" ".join(text for path in files for _, text in stored(path).parts(b"a text of over one block"))
    record.expect(record.texts[backlog[101]][:40].encode() in texts, "the search of the reader's files finds nothing")
    record.expect(not any(record.texts[id][:40].encode() in texts for id in doomed), "the reader's files have a redacted post")

    latest = []
    for phone, since in out_since.items():
        record.expect(not record.sync(phone, 3), f"phone {phone.n} is shut out, and its Sync succeeded")
        latest.append(max(record.sent_at[id] for id in phone.ids()) - since)
        record.expect(latest[-1] < 2, f"phone {phone.n} got a message that was sent {latest[-1]:.1f} s after it was shut out")
    return record.verdict([mod, author, reader], "the last messages of those shut out were sent at " + ", ".join(f"{t:+.2f} s" for t in latest))


launch(case)
