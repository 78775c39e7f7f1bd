#!/usr/bin/env python3
"""Ann writes three lines while cut off from the keepers. Bob joins from now, and writes. The keepers skip her lines, and get them when she returns.
Pat, asleep, previews the page after an old position, shows some of it, and goes on from the last position that she has shown.
Right (docs/previews.md: every message after a position): the rest of that page comes, once. With `control` Ann stays online."""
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
    bob = Node(net); net.cut("k", [ann, bob], fleet.keepers)
    old = [ann.send(f"old{i}") for i in range(3)]
    sleep(8), bob.start().join(ann, from_now=True)
    assert until(lambda: bob.call("POST", "/sync?wait=5")[0] == 204, 40), bob.status()
    first = bob.send("new0"); assert until(lambda: ann.has(first), 20); print(bob.brief())
    control or ann.kill(); net.heal("k")
    for i in range(1, 6): last = bob.send(f"new{i}")
    assert until(lambda: kept(bob, last), 80), "not kept"
    control or ann.start()
    assert until(lambda: len(page("limit=50")) == 10, 60, 1), "the keepers did not get the lines"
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
