#!/usr/bin/env python3
"""Cat's app, examples/exactly-once/archive.py, has stored Bob's post, and her node sleeps. Ann, who lacked the post, mutes Bob and lifts that. Bob retries from a folder that has
forgotten the try. Later he is muted again, and Cat wakes. Right (R1, docs/promises.md: apps get a post's payload once; E8): her archive has the text once.
With `control` there is no second mute. The checkout is SKEIN_SRC, or the current folder."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *
import sqlite3

def case(net):
    fleet, (ann, bob, cat) = Fleet(net), club(net, 3)
    command = [sys.executable, os.environ.get("SKEIN_SRC", ".") + "/examples/exactly-once/archive.py", cat.dir, cat.channel, net.folder + "/db"]
    net.inside(cat.ns, lambda: subprocess.Popen(command, stdout=subprocess.DEVNULL))
    copies = lambda text: sqlite3.connect(net.folder + "/db").execute("SELECT count(*) FROM messages WHERE payload = ?", (text,)).fetchone()[0]
    fleet.attach(ann), kept(bob, bob.send("hello")), sleep(1), ann.ok("POST", "/v1/node/sleep")
    first = bob.send("the draft", "key")
    assert kept(bob, first) and until(lambda: copies(b"the draft"), 20)
    cat.ok("POST", "/v1/node/sleep")
    assert set_role(ann, bob, "reader", keep=[]) == 204
    ann.ok("POST", "/v1/node/wake"), ann.ok("POST", "/sync?by=keepers"), set_role(ann, bob, "writer")
    assert until(lambda: ann.has(first), 30)
    bob.ok("DELETE", "?discard=true"), bob.ok("POST", "/v1/node/forget-left")
    for i in range(12):
        kept(ann, ann.send("you may write again")), sleep(1)
    bob.join(ann, from_now=True).ok("POST", "/sync?by=keepers", timeout=40)
    assert until(lambda: not bob.status()["recovering"] and bob.status()["role"] == "writer", 90)
    retry = bob.post("the draft", "key")[1]
    assert retry["id"] != first and kept(bob, retry["id"]) and until(lambda: ann.has(retry["id"]), 10)
    assert CONTROL or set_role(ann, bob, "reader") == 204
    cat.ok("POST", "/v1/node/wake"), cat.ok("POST", "/sync?by=keepers"), sleep(2), ann.send("end")
    assert until(lambda: copies(b"end"), 30)
    marks = [[k for k in ("void", "repeat") if cat.ok("GET", f"/messages/{id}").get(k)] for id in (first, retry["id"])]
    return copies(b"the draft") == 1, f"the archive has the text {copies(b'the draft')} times; the two tries now read as {marks}"

launch(case)
