#!/usr/bin/env python3
"""SKEIN LAST_RELEASE. A new phone sleeps behind a backlog at keepers of the last release, which are then upgraded one at a time while an old phone writes.
Right (docs/previews.md): with fewer than two new keepers, a preview, a skip and a summary each fail within a second, and say why. With two they work, also while one of
three is down. Each page is a run of the author's messages that reaches the last kept one. The old phone gets an answer to a preview after its question."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *


def case(net: Net) -> tuple[bool, str]:
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    fleet, author, record = Fleet(net), Node(net).start().create(), Record(net)
    fleet.attach(author)
    net.binary = new
    phone = sleeper(author)
    record.backlog(author, [200] * 100)
    record.write(author, 20)

    def check_refusals() -> None:
        for method, path in ("GET", "/preview"), ("GET", "/preview/" + record.sent[author][0]), ("POST", "/skip"), ("GET", "/v1/summaries"):
            began, reply = now(), phone.call(method, path)[1]
            reply = reply.get("summaries", [reply])[0]
            record.expect(reply.get("code") == "no_keepers" and "earlier release" in reply["error"] and now() - began < 1, f"{path} gave {reply} after {now() - began:.1f} s")

    def check_pages() -> str:
        for _ in range(10):
            kept_before, page = record.kept[author], [m["id"] for m in phone.ok("GET", "/preview?limit=50&wait=15")["messages"]]
            until(lambda: page[-1] in record.sent[author], 5)
            end = record.sent[author].index(page[-1]) + 1
            record.expect(page == record.sent[author][end - 50:end] and end >= kept_before, f"a page ends at {end} with {kept_before} kept, or is no run")
        return page[-1]

    for upgraded, keeper in enumerate(fleet.keepers):
        check_refusals() if upgraded < 2 else check_pages()
        keeper.kill(), fleet.start(keeper), sleep(3)
    for keeper in fleet.keepers:
        keeper.kill()
        question = check_pages()
        fleet.start(keeper), sleep(3)

    answer = phone.ok("POST", f"/messages?answers={question}", "an answer")["id"]
    phone.ok("POST", "/v1/node/wake")
    record.texts[answer], record.sent_at[answer], record.follows[answer] = "an answer", now(), question
    record.sent[phone].append(answer)
    return record.verdict([author, phone])


launch(case)
