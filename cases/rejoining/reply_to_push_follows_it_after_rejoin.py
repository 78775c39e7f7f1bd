#!/usr/bin/env python3
"""Bob sleeps behind a backlog, and his node opens the push of Ann's question. He discards the channel, joins it again on a thin line, and replies.
Right (docs/visits.md: a node that has opened a push refuses new messages until its log has that message; docs/recovery.md: a rejoined node waits for all that it had read):
nobody reads the reply before the question. A send that is refused until he has the question is right too. With `control` he does not leave. It needs ntfy."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *
from ntfy import Gateway, subscribe


def case(net):
    gateway, fleet, ann = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start().create()
    fleet.attach(ann), kept(ann, ann.send("welcome"))
    bob = Node(net).start().join(ann)
    bob.ok("POST", "/sync?by=keepers", timeout=40)
    pushes = subscribe(gateway, bob)
    bob.ok("POST", "/v1/node/sleep"), [ann.send(payload(f"backlog{i}", 3000)) for i in range(200)], kept(ann, question := ann.send("lunch?"))
    assert until(lambda: any(p["id"] == question and "message" in p for p in pushes), 30), "no push came"
    thin(bob, 0.25)
    if "control" not in sys.argv:
        bob.ok("DELETE", "?discard=true" * ("leave" not in sys.argv))
        if "leave" in sys.argv:
            bob.ok("POST", "/v1/node/wake")
            assert until(lambda: not bob.ok("GET", "/v1/node").get("leaving"), 60)
        bob.join(ann)
    bob.ok("POST", "/v1/node/wake")
    assert (reply := until(lambda: bob.post("yes", "reply")[1].get("id"), 90)), "the reply was never taken"
    assert until(lambda: all({question, reply} <= set(p.ids()) for p in (ann, bob)), 90, 1), "the logs did not become whole"
    cat = Node(net).start().join(ann)
    cat.ok("POST", "/sync?by=keepers", timeout=40)
    texts = [[base64.b64decode(m["payload"]).decode() + " (late)" * bool(m.get("late")) for m in p.log() if m["id"] in (question, reply)] for p in (bob, cat)]
    return all(t == ["lunch?", "yes"] for t in texts), f"Bob and a newcomer read {texts}"


launch(case)
