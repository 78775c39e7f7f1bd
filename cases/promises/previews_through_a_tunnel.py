#!/usr/bin/env python3
"""A phone without UDP starts asleep, far behind, and previews, answers and skips. The keeper whose tunnel it uses is killed in between.
Right (docs/previews.md, docs/tunnels.md): the calls work while it sleeps, and its answer follows what it has previewed."""
import sys
sys.dont_write_bytecode = True
from previews import *


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = Fleet(net, "--tunnel", ":443"), Node(net).start().create(), Previews(net)
    fleet.attach(author)
    phone, took = sleeper(author), []
    net.rule("office", f"ip saddr {phone.ip} ip protocol udp", f"ip daddr {phone.ip} ip protocol udp")
    backlog = record.backlog(author, [1000] * 400)

    def preview(when: str) -> None:
        began, (status, reply) = now(), phone.call("GET", "/preview?limit=50&wait=30", timeout=40)
        record.expect([m["id"] for m in reply.get("messages", [])] == backlog[-50:], f"{when} a preview gave {status} {str(reply)[:150]}")
        took.append(f"{now() - began:.1f} s {when}")

    phone.kill(), phone.start(), preview("after a start"), preview("again")
    way = phone.ok("GET", "/v1/node")["way"]
    next(k for k in fleet.keepers if way.get("tunnel", k.ip).endswith(k.ip)).kill()
    preview("after the kill")
    record.page(phone), record.answer(phone, backlog[-1])
    record.expect(phone.call("POST", "/skip", timeout=40)[0] == 204, "the skip failed")
    phone.ok("POST", "/v1/node/wake"), record.verdict([author]), record.check_skipper(phone, record.shown[phone])
    return not record.wrong, "; ".join([*record.wrong, *took, str(way)])


launch(case)
