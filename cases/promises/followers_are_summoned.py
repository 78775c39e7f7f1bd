#!/usr/bin/env python3
"""An owned channel of 150 phones has an introducer and seven keepers, and most phones follow those with no links. A sleeper lacks history that has expired at the keepers, and that only
one metered follower holds. A follower is restored from a backup, and another leaves. A follower and a member of the mesh are banned.
Right (docs/mirrors.md): the sleeper gets that history within a minute, the recovery ends within 40 s and a minute, and the leaver is gone within a minute.
From 2 s after a ban no ephemeral message passes from or to that phone, while others still get theirs. Every log is whole and in order."""
import sys
sys.dont_write_bytecode = True
from mirrored import *
from owned_club import OWNER


def case(net: Net) -> tuple[bool, str]:
    fleet, holder, record, figures = WideFleet(net, 50), Node(net).start(), Record(net), []
    fleet.attach(holder.create(owner_key=OWNER, introducers=introducer(fleet.keepers[0]))), record.backlog(holder, [200])
    absent = sleeper(holder)
    history = record.backlog(holder, [3000] * 200)
    fleet.command("set", "--retain-bytes", "200000"), holder.ok("PUT", "/v1/node/metered", {"metered": True}), sleep(3)
    phones = gather(holder, fleet, 148, from_now=True)
    fix_neighbours([holder, absent, *phones, *fleet.keepers])
    def within(seconds: float, what: str, test: Callable[[], object]) -> None:
        began = now()
        record.expect(until(test, seconds, 1), f"{what} took over {seconds} s")
        figures.append(f"{what} {now() - began:.0f} s"), print(figures[-1], len(followers(phones)), "follow", flush=True)
    def settle() -> list[Node]:
        assert until(lambda: len(followers(phones)) >= 70 and followers([holder]), 120, 2), f"only {len(followers(phones))} phones follow"
        return followers(phones)
    restored, leaver, author, *_ = settle()
    assert not any(p.has(history[0]) for p in phones), "others have the history"
    net.loss(10), record.write(author, 2)

    absent.ok("POST", "/v1/node/wake"), within(60, "the search", lambda: set(history) <= set(absent.ids()))
    settle(), leaver.ok("DELETE", ""), phones.remove(leaver)
    within(60, "the leaver", lambda: not leaver.ok("GET", "/v1/node").get("leaving"))

    settle(), net.inside(restored.ns, lambda: sh(net.binary, "backup", "--dir", restored.dir, restored.dir + ".tar"))
    lost = record.backlog(restored, [200] * 3)
    restored.kill(), shutil.rmtree(restored.dir), os.mkdir(restored.dir, 0o700), sh("tar", "-xf", restored.dir + ".tar", "-C", restored.dir), restored.start()
    within(100, "the recovery", lambda: not restored.status().get("recovering"))
    record.expect(set(lost) <= set(restored.ids()), "the recovery ended without the phone's own messages")

    following = [p for p in settle() if p not in (author, restored)]
    meshed = [p for p in phones if len(p.status()["neighbours"]) > 2 and p not in (author, restored)]
    banned, heard = [following[0], meshed[0]], {p: overhear(p) for p in phones}
    for phone in banned:
        holder.ok("PUT", f"/members/{phone.key}", {"role": "none", "keep": []}, timeout=40), phones.remove(phone)
    holder.ok("POST", "/sync?by=keepers", timeout=40), sleep(2)
    for sender, text in (following[1], "fair 1"), (meshed[1], "fair 2"), *((p, "banned") for p in banned):
        sender.call("POST", "/ephemeral", text.encode())
    sleep(3)
    record.expect(not any(heard[p] for p in banned), "a banned phone got an ephemeral message")
    record.expect(not any("banned" in heard[p] for p in phones), "a banned phone's ephemeral message arrived")
    reached = [sum(text in heard[p] for p in phones) for text in ("fair 1", "fair 2")]
    record.expect(min(reached) > 0.9 * len(phones), f"ephemeral messages reached only {reached}")
    record.stop(), net.loss(0)
    for phone in phones:
        whole = lambda: [id for id in phone.ids() if id in record.sent[author]] == record.sent[author]
        record.expect(until(whole, 20), f"phone {phone.n} lacks a message, or has one out of order")
    record.wrong += crashes(net)
    return record.verdict([holder, absent], ", ".join(figures) + f"; ephemeral messages reached {reached}")


launch(case, 700)
