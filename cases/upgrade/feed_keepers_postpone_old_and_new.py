#!/usr/bin/env python3
"""SKEIN LAST_RELEASE. Each write of all three keepers takes 0.4 s, so their fronts postpone calls. Old and new phones that reach only the keepers
write, wake and sync in an owned channel, with 10% loss. Meanwhile newcomers of both releases, whose invites name another fleet, try to attach this one.
Right (docs/fronts.md, docs/visits.md): no Sync lacks a kept message, no attach succeeds, and afterwards every log has every message once and in order."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *
from owned_club import OWNER


def case(net: Net) -> tuple[bool, str]:
    new, old = net.binary, os.path.abspath(sys.argv[2])
    fleet, first, record = Fleet(net, "--metrics", "127.0.0.1:7001"), Node(net).start().create(owner_key=OWNER), Record(net)
    fleet.attach(first)
    os.rename(fleet.dir, fleet.dir + "-slow")
    other, host = Fleet(net), Node(net).start().create()
    fleet.dir += "-slow"
    other.attach(host)
    invite, slow_pass = host.invite(), fleet.command("pass", "--account", "app")
    [node.kill() for node in (host, *other.keepers)]

    authors, wakers, strangers = [first], [], []
    for net.binary in old, new:
        authors.append(sleeper(first)), wakers.extend((sleeper(first), sleeper(first))), strangers.append(Node(net).start().join(invite))
    keep_apart(authors + wakers), net.loss(10)
    for author in authors:
        author.ok("POST", "/v1/node/wake"), record.write(author, 10)

    def wake_now_and_then(phone: Node) -> None:
        draw = random.Random(phone.n)
        while record.writing:
            sleep(draw.uniform(0.2, 2))
            phone.ok("POST", "/v1/node/wake"), record.sync(phone, 6), record.send(phone), phone.ok("POST", "/v1/node/sleep")
    record.threads += [net.spawn(wake_now_and_then, phone) for phone in wakers]

    attaches: collections.Counter[str] = collections.Counter()
    def attach(phone: Node) -> None:
        while record.writing and not attaches["success"]:
            attaches[phone.call("PUT", "/fleet", {"fleet": slow_pass}, timeout=40)[1].get("code", "success")] += 1
            sleep(0.1)
    record.threads += [net.spawn(attach, phone) for phone in strangers]

    sleep(2)
    delay = "-f -qq -o /dev/null -e trace=pwrite64 -e inject=pwrite64:delay_enter=400000".split()
    tracers = [subprocess.Popen(["strace", *delay, "-p", str(k.proc.pid)]) for k in fleet.keepers]
    sleep(40)
    [(tracer.terminate(), tracer.wait()) for tracer in tracers]
    turned_away = [int(metric(k, "turned_away_total")) for k in fleet.keepers]
    assert min(turned_away) > 0, "the keepers were not overloaded"
    record.expect(not attaches["success"], "a newcomer attached a fleet that its invite does not name")
    return record.verdict(authors + wakers, f"the keepers turned away {turned_away}; attaches: {dict(attaches)}")


launch(case)
