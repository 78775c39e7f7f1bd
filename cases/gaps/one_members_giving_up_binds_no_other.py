#!/usr/bin/env python3
"""Five members, and three of them (X, R, S) have a limit of 100 MB, which they never reach. A long question reaches only H, and its follow-up reaches all.
The author goes for good, and H sleeps. X, R and S report the question missing, and only the app of X gives it up. Two minutes later X sleeps, and H is back.
Right (docs/protocol.md: "An ID that apps have given up counts only once all the neighbours have"): R and S give nothing up, and get
the question from H, before its follow-up. With `control` the app of X does nothing. With `keepers` nobody has a limit, the app of R gives up
a minute after that of X, and R must get the question late."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    author, h, x, r, s = nodes = net.members(5)
    keepers = "keepers" in sys.argv[2:]
    for n in () if keepers else (x, r, s):
        n.join(n, retain_bytes=100_000_000)
    chatter(author, 3, readers=nodes), sleep(1)
    net.rule("narrow", f"ip saddr {author.ip} ip daddr != {h.ip} ip length > 600", f"ip saddr {h.ip} ip length > 600")
    question = author.send(payload("question", 3000))
    sleep(0.5)
    after = author.send("follow-up")
    if not until(lambda: h.has(after) and all(n.status()["parked"] for n in (x, r, s)), 15):
        raise RuntimeError("the follow-up was not parked")
    author.kill(), h.ok("POST", "/v1/node/sleep"), net.heal("narrow")
    if not until(lambda: all(n.status()["missing"] for n in (x, r, s)), 70, 0.5):
        raise RuntimeError("nothing was reported missing")
    if "control" not in sys.argv[2:]:
        x.ok("POST", "/give-up")
    sleep(60)
    if keepers:
        r.ok("POST", "/give-up")
    sleep(35 if keepers else 20)
    unasked = sum(bool(n.status()["skipped"]) for n in ((s,) if keepers else (r, s)))
    x.ok("POST", "/v1/node/sleep"), sleep(45)
    h.ok("POST", "/v1/node/wake"), linked([h, r, s]), h.send("I am back")
    until(lambda: all(n.has(question) for n in (r, s)), 60, 1)
    has = {name: n.has(question) for name, n in zip("RS", (r, s))}
    return not unasked and all(has.values()), f"{unasked} gave it up unasked; has the question with H back: {has}; Sync at R: {r.call('POST', '/sync?wait=10')[0]}; R: {r.brief()}"

launch(case, 330)
