#!/usr/bin/env python3
"""A sleeping phone previews an owned channel right after each redaction and ban, while a keeper is frozen. Others preview after a join from now, a ban, a skip, and with no keepers.
Right (docs/previews.md): no page, message or summary shows a redacted post. Each failure has the manual's code."""
import sys
sys.dont_write_bytecode = True
from previews import *
from owned_club import OWNER


def case(net: Net) -> tuple[bool, str]:
    def gives(phone: Node, method: str, path: str, status: int, within: float = 8) -> None:
        began, got = now(), phone.call(method, path)
        record.expect(got[0] == status and now() - began < within, f"{method} {path[:40]} gave {str(got)[:200]} after {now() - began:.1f} s, and not {status}")

    fleet, mod, record = Fleet(net), Node(net).start().create(owner_key=OWNER), Previews(net)
    for method, path in ("GET", "/preview"), ("POST", "/skip"):
        gives(mod, method, path, 504, 1)
    fleet.attach(mod)
    gives(mod, "GET", "/preview", 200), gives(mod, "POST", "/skip", 204)
    author, reader, banned, skipper = (sleeper(mod) for _ in range(4))
    author.ok("POST", "/v1/node/wake")
    backlog = record.backlog(author, [300] * 300)
    for query in "limit=0", "limit=-1", "limit=x", "before=x", "after=end", "after=1.00&before=end", "follow=true", "wait=-1", "wait=9999", "other=1":
        gives(reader, "GET", "/preview?" + query, 400, 1)
    gives(reader, "GET", "/preview/x", 400, 1), gives(reader, "GET", "/preview/9" + backlog[0], 404)
    gives(reader, "GET", "/preview?before=5.0123456789abcdef", 409), gives(reader, "POST", f"/messages?answers={backlog[5]}", 409)
    status = reader.call("POST", "/v1/join", {"invite": mod.invite(), "skip_behind": -1})[0]
    record.expect(status == 400, f"a negative skip_behind gave {status}")
    new = reader.ok("GET", "/v1/summaries")["summaries"][0]["new"]
    record.expect(250 < new < 350, f"a summary counts {new} of 300")

    newcomer = Node(net).start().join(mod, from_now=True)
    page = record.page(newcomer)
    newcomer.ok("POST", "/sync?by=keepers", timeout=40)
    history = page
    while page := record.page(newcomer, "limit=70&before=" + page[0]["position"]):
        history = page + history
    record.expect([m["id"] for m in history] == backlog, f"a member from now has previewed {len(history)} of 300")
    record.expect(kept(newcomer, answer := record.answer(newcomer, backlog[3])) and until(lambda: newcomer.has(answer), 10), "the newcomer's answer is stuck")

    net.loss(10), record.page(skipper), skipper.ok("POST", "/skip", timeout=40), mod.ok("POST", "/sync?by=keepers", timeout=40)
    for keeper in fleet.keepers:
        doomed = record.backlog(author, [300])[0]
        post = reader.ok("GET", f"/preview/{doomed}")["post"]
        keeper.proc.send_signal(signal.SIGSTOP)
        mod.ok("POST", "/redactions", {"posts": [post]}, timeout=40), mod.ok("POST", "/sync?by=keepers", timeout=40)
        keeper.proc.send_signal(signal.SIGCONT)
        shown = [reader.ok("GET", "/v1/summaries")["summaries"][0]["newest"], reader.ok("GET", f"/preview/{doomed}"), *record.page(reader)]
        record.expect(all(m.get("erased") and not m.get("payload") for m in shown if m["id"] == doomed), "a preview shows a redacted post")
        record.expect(shown[0]["id"] != doomed, "a summary's newest message is erased")
        await_whole(fleet)
    reader.ok("POST", "/v1/node/wake"), record.answer(reader, doomed)

    record.page(banned), mod.ok("PUT", f"/members/{banned.key}", {"role": "none"}, timeout=40), sleep(2)
    for method, path in ("GET", "/preview"), ("GET", f"/preview/{backlog[0]}"), ("POST", "/skip"):
        gives(banned, method, path, 403)
    skipper.ok("POST", "/v1/node/wake"), record.verdict([mod, author, reader]), record.check_skipper(skipper, record.shown[skipper])
    for keeper in fleet.keepers[:2]:
        keeper.kill()
    gives(reader, "GET", "/preview?wait=2", 504, 3), gives(reader, "POST", "/skip?wait=2", 504, 3), gives(reader, "GET", "/v1/summaries?wait=2", 200, 3)
    return not record.wrong, "; ".join([*dict.fromkeys(record.wrong), str(dict(record.calls))])


launch(case)
