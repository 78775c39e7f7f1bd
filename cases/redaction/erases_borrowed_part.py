#!/usr/bin/env python3
"""Keepers retain 200 KB. Bob sleeps through six of Ann's photos. A short wake on 128 kbit/s brings him the start of one, as a loan. She redacts them, and he catches up while she is awake too.
Right (W8): no file of Bob's has any of their text. With `control` nothing is lent before the redaction. With `lapsed` the keepers restart in turn after it, which ends loans as an hour does."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *
import re

def traces(node):
    """How many bytes of a photo each file has, also in base64."""
    found = {}
    for path in filter(os.path.isfile, glob.glob(node.dir + "/**", recursive=True)):
        data = stored(path).data
        for blob in [data, *map(base64.b64decode, re.findall(rb'"bytes":"([^"]+)"', data))]:
            for _, text in list(Stored(blob).parts(b"photo"))[1:]:
                if re.search(rb"photo\d \d{100}", text):
                    found[os.path.splitext(path)[1]] = len(text)
    return found

def case(net):
    fleet, (ann, bob) = Fleet(net), club(net, 2)
    def visit(p, wait, stay=0):
        p.ok("POST", "/v1/node/wake"), p.call("POST", f"/sync?wait={wait}"), sleep(stay), p.ok("POST", "/v1/node/sleep"), sleep(1)
    fleet.command("set", "--retain-bytes", "200KB"), fleet.attach(ann), kept(ann, ann.send("hello"))
    bob.ok("POST", "/sync?by=keepers", timeout=40), sleep(3), bob.ok("POST", "/v1/node/sleep")
    photos = []
    for i in range(6):
        photos.append(ann.post(payload(f"photo{i}", 60000))[1])
        assert kept(ann, photos[-1]["id"]), "not kept"
    assert all(kept(ann, ann.send(payload(f"line{i}", 2000))) for i in range(100)), "not kept"
    sleep(4), ann.ok("POST", "/v1/node/sleep")
    if not CONTROL:
        visit(bob, 2), visit(ann, 3, 1)
        sh("tc", "qdisc", "add", "dev", f"v{bob.n}", *"root tbf rate 128kbit burst 4k latency 300ms".split())
        assert until(lambda: visit(bob, 3) or ".settings" in traces(bob), 30), "no part came"
        sh("tc", "qdisc", "del", "dev", f"v{bob.n}", "root")
    if "lapsed" in sys.argv:
        for k in fleet.keepers:
            k.proc.terminate(), k.proc.wait(), fleet.start(k), sleep(3)
    ann.ok("POST", "/v1/node/wake")
    ann.ok("POST", "/redactions", {"posts": [p["post"] for p in photos]}), ann.ok("POST", "/sync?by=keepers"), bob.ok("POST", "/v1/node/wake")
    assert until(lambda: all(bob.call("GET", f"/messages/{p['id']}")[1].get("erased") for p in photos), 40), "not erased: " + bob.brief()
    sleep(25), bob.proc.terminate(), bob.proc.wait(), bob.start().ok("POST", "/sync?by=keepers"), sleep(5)
    left = traces(bob)
    return not left, f"30 s and a restart after Bob's node has called all photos erased, its files have so many bytes of one: {left}"

launch(case, 175)
