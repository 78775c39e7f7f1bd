#!/usr/bin/env python3
"""The keepers and Xi keep 3 MB of a channel, and Ann and Bob keep all. An author vanishes with a question half sent and its follow-up out. Only Xi gives the question up.
Ann and Bob then write 10 MB, which is less than a member can park. Xi writes a line now and then, which follows the question, so Ann and Bob park it. Then the author returns with its question.
With `giveup` it stays away, and Ann and Bob give the question up.
Right (docs/promises.md: a message is missing only if nobody holds it, and a report is withdrawn when it turns up): Ann and Bob have received every message. So within 70 s their logs
have all of Xi's lines, they report nothing missing, and Sync succeeds. With `control` Xi has no limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *


def case(net):
    fleet = Fleet(net)
    author, xi, *rest = nodes = net.members(4)
    fleet.attach(author), kept(author, author.send("welcome")), [n.ok("POST", "/sync?by=keepers") for n in nodes], sleep(1)
    fleet.command("set", "--retain-bytes", "3MB")
    "control" in sys.argv or xi.join(xi, retain_bytes=3 << 20)
    net.rule("narrow", f"ip saddr {author.ip} ip length > 600")
    author.send(payload("question", 3000)), sleep(0.5)
    follow_up = author.send("follow-up")
    assert until(lambda: all(n.status()["parked"] for n in nodes[1:]), 30), "the follow-up was not parked"
    author.kill()
    assert until(lambda: all(n.status()["missing"] for n in nodes[1:]), 90, 0.5), "the question was not reported"
    xi.ok("POST", "/give-up"), until(lambda: xi.has(follow_up), 10)
    ids, lines = [], [xi.send("Never mind")]
    assert until(lambda: kept(xi, lines[0]), 70), "Xi's line was not kept"
    def write(n):
        for i in range(1, 1201):
            ids.append(n.send(payload("talk", 4200))), sleep(1 / 40)
            if n is rest[0] and i % 300 == 0:
                lines.append(xi.send(f"line {i}"))
    [t.join() for t in [net.spawn(write, n) for n in rest]]
    assert until(lambda: all(set(ids) <= set(n.ids()) for n in rest), 60, 2) and kept(xi, lines[-1]), "the independent messages did not spread"
    sleep(3)
    if "giveup" in sys.argv:
        [n.ok("POST", "/give-up") for n in rest]
    else:
        net.heal("narrow"), author.start()
    assert until(lambda: all(n.has(follow_up) for n in rest), 60, 1), "the follow-up did not come"
    state = lambda: [(len(set(lines) - set(n.ids())), len(n.status()["missing"]), n.call("POST", "/sync?wait=2")[0]) for n in rest]
    right = until(lambda: state() == [(0, 0, 204)] * 2, 70, 2)
    line = f"of Xi's {len(lines)} lines, Ann and Bob (lack, report missing, get from Sync) {state()}"
    if not right:
        calls = 0
        while calls < 3 and state() != [(0, 0, 204)] * 2:
            [n.ok("POST", "/give-up") for n in rest], sleep(5)
            calls += 1
        line += f"; after {calls} give-ups {state()}, with {[n.status()['skipped'] for n in rest]} gaps"
    return right, line


launch(case, 400)
