#!/usr/bin/env python3
"""Keepers retain 200 KB. Bob sleeps through six photos and a post, which a short wake then parks. Ann redacts the post, and lends the photos. Bob's app then starts, syncs and closes its node, five times.
Right (W8): once his node calls the post erased, none of its files has the text. With `control` the app stays 2 s each time."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

SECRET = "Dan lives at 12 Elm Street"

def case(net):
    fleet, (ann, bob) = Fleet(net), club(net, 2)
    files = lambda: [os.path.splitext(p)[1] or p for p in glob.glob(bob.dir + "/**", recursive=True) if os.path.isfile(p) and SECRET.encode() in stored(p)]
    def visit(p):
        p.ok("POST", "/v1/node/wake"), p.call("POST", "/sync?wait=2"), sleep(1), p.ok("POST", "/v1/node/sleep")
    fleet.command("set", "--retain-bytes", "200KB"), fleet.attach(ann), kept(ann, ann.send("hello"))
    bob.ok("POST", "/sync?by=keepers", timeout=40), sleep(3), bob.ok("POST", "/v1/node/sleep")
    assert all(kept(ann, ann.send(payload(f"photo{i}", 60000))) for i in range(6)) and kept(ann, (post := ann.post(SECRET)[1])["id"]), "not kept"
    sleep(4), ann.ok("POST", "/v1/node/sleep"), visit(bob), bob.proc.terminate(), bob.proc.wait()
    redact_alone(ann, [post["post"]]), visit(ann)
    for _ in range(5):
        bob.start()
        began, status = now(), bob.call("POST", "/sync?wait=5")[0]
        erased, took = bob.call("GET", f"/messages/{post['id']}")[1].get("erased"), now() - began
        sleep(2 * CONTROL), "sleeps" in sys.argv and bob.ok("POST", "/v1/node/sleep"), bob.proc.terminate(), bob.proc.wait()
        print(f"sync {status} in {took:.2f} s; erased: {erased}; files with the text: {files()}")
    assert erased, "not erased"
    return not files(), f"Bob's node calls the post erased; after five runs these files have its text: {files()}"

launch(case, 175)
