#!/usr/bin/env python3
"""A phone and a laptop have one key, and each joined by invite. The phone sends one message under a key. Twelve times the laptop sends 1,100, and the phone leaves and joins again from now. Then it retries.
Right (storage.md, Joining again: the keys of "its last 10,000 confirmed messages" work): the retry returns the first ID. With `control` the laptop has its own key."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def bulk(n, name, count):
    def write(first):
        for i in range(first, count, 16):
            assert until(lambda: n.post(f"{name}-{i}", f"{name}-{i}")[0] == 200, 60)
    [t.join() for t in [n.net.spawn(write, j) for j in range(16)]]
    assert until(lambda: not n.status()["outbox"], 60)

def case(net):
    key = ("--key-file", net.folder + "/key.pem")
    sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key[1])
    b = Node(net).start().create()
    a, laptop = Node(net, *key).start().join(b), Node(net, *key * ("control" not in sys.argv)).start().join(b)
    linked([a, b, laptop])
    assert a.state(first := a.send("pay 10", "order-17"), 30) == "confirmed"
    for i in range(12):
        bulk(laptop, i, 1100), chatter(b, 5, readers=[a], rate=5), a.ok("DELETE", "")
        assert until(lambda: not a.ok("GET", "/v1/node")["leaving"], 40)
        a.join(b, from_now=True), a.ok("POST", "/sync")
    again = until(lambda: a.post("pay 10", "order-17")[1].get("id"), 60)
    until(lambda: b.has(again), 20)
    return again == first, f"the other member has the text {sum(base64.b64decode(m['payload']) == b'pay 10' for m in b.log())} time(s)"

launch(case)
