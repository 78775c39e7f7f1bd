#!/usr/bin/env python3
"""Bob's try is void, since he was muted. Unmuted, and in a folder that has forgotten it, he retries, and Ann's app shows that. Later he is muted again.
The app follows docs/abuse.md: at a change it judges the key's stored messages, and shows those that now stand.
Right (docs/promises.md: apps get a post's payload once): it shows the text once. With `control` there is no second mute."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    fleet, (ann, bob) = Fleet(net), club(net, 2)
    fleet.attach(ann), kept(bob, bob.send("hello")), bob.ok("POST", "/v1/node/sleep")
    assert set_role(ann, bob, "reader") == 204
    first = bob.send("the draft", "key")
    bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync?by=keepers"), set_role(ann, bob, "writer")
    assert until(lambda: ann.has(first), 30)
    bob.ok("DELETE", "?discard=true"), bob.ok("POST", "/v1/node/forget-left")
    for i in range(12):
        kept(ann, ann.send("you may write again")), sleep(1)
    bob.join(ann, from_now=True).ok("POST", "/sync?by=keepers", timeout=40)
    assert until(lambda: not bob.status()["recovering"] and bob.status()["role"] == "writer", 90)
    retry = bob.post("the draft", "key")[1]
    assert retry["id"] != first and kept(bob, retry["id"]) and until(lambda: ann.has(retry["id"]), 10)
    rows = [m for m in ann.log() if m.get("post") == retry["post"] and not m.get("repeat")]
    assert CONTROL or set_role(ann, bob, "reader") == 204
    again = [ann.ok("GET", f"/messages/{m['id']}") for m in rows]
    # A row that is shown stays while it stands. One that was hidden is read again, and then shown like any other.
    shown = sum(not m.get("void") and not (was.get("void") and m.get("repeat")) for was, m in zip(rows, again))
    return shown == 1, f"the app has stored {len(rows)} entries that were no repeats, and shows {shown}; read again, they are {[[k for k in ('void', 'repeat') if m.get(k)] for m in again]}"

launch(case)
