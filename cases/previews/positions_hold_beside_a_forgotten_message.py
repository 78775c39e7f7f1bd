#!/usr/bin/env python3
"""Ann writes three lines that only Hal gets, is restored, and writes on. Hal returns, so the keepers log the three marked Late.
Pat, asleep, previews the page after an old position, shows some of it, and goes on from the last position that she has shown.
Right (docs/previews.md: every message after a position): the rest of that page comes, once. With `control` Hal is back before Ann writes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *
from fleet import *
def case(net):
    control = "control" in sys.argv
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann), kept(ann, ann.send("hello"))
    pat = Node(net).start().join(ann); pat.ok("POST", "/sync?by=keepers&wait=30", timeout=40), sleep(2), pat.ok("POST", "/v1/node/sleep")
    text = lambda m: base64.b64decode(m["payload"]).decode()
    page = lambda q: pat.ok("GET", f"/preview?wait=8&{q}")["messages"]
    tar = backup(ann)
    hal = Node(net); net.cut("k", [ann, hal], fleet.keepers); hal.start().join(ann)
    forgotten = [ann.send(f"pay{i}") for i in range(3)]
    assert until(lambda: hal.has(forgotten[-1]), 60), "Hal did not get the lines"
    ann.kill(), hal.kill(), net.heal("k")
    if control:
        hal.start(); assert until(lambda: kept(hal, forgotten[-1]), 60)
    restore(ann, tar, pat.channel), pat.ok("POST", "/v1/node/wake")
    assert (later := until(lambda: ann.post("new0", "new0")[1].get("id"), 90)), ann.status()
    pat.ok("POST", "/v1/node/sleep")
    for i in range(1, 6): assert kept(ann, ann.send(f"new{i}"))
    control or hal.start()
    assert until(lambda: len(page("limit=50")) == 10, 90, 1), "the keepers did not get the lines"
    whole = page("after=" + page("limit=50")[0]["position"])
    print("page:", [text(m) + "*" * bool(m.get("late")) for m in whole])
    wrong = []
    for i, m in enumerate(whole):
        got = [text(x) for x in whole[:i + 1] + page("after=" + m["position"])]
        if sorted(got) != sorted(map(text, whole)):
            wrong.append(f"after {text(m)}: never {sorted(set(map(text, whole)) - set(got))}, twice {sorted({t for t in got if got.count(t) > 1})}")
    print(*wrong, sep="\n")
    return not wrong, f"{len(wrong)} of {len(whole)} positions skip or repeat; {wrong[len(wrong) // 2:][:1]}"
launch(case, 300)
