#!/usr/bin/env python3
"""30 members post once, and each is muted twice: the first call drops the post, and the second keeps it. So all 30 stand, and Bob's inbox.py shows them. He leaves, and joins again from now
on a line of 256 kbit/s. Nothing else happens. Right (W10): the inbox still shows the 30 posts, as his node's verdicts say. With `control` the first calls are left out."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
import sqlite3
from owned_club import *

INBOX = os.path.join(os.environ.get("SKEIN_SRC", "."), "examples/inbox/inbox.py")

def case(net):
    (ann, bob), posts = club(net, 2), {}
    net.inside(bob.ns, lambda: subprocess.Popen([sys.executable, INBOX, bob.dir, bob.dir + ".db", "follow"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    for _ in range(30):
        guest = Node(net).start().join(ann)
        posts[guest] = say(guest, "hello", [ann, bob])["post"]
        guest.ok("DELETE", "?discard=true"), guest.kill()
    headers = [{k: m[k] for k in ("post", "author", "under")} for m in ann.log() if "change" not in m]
    for guest, post in posts.items():
        assert CONTROL or set_role(ann, guest, "reader", keep=[], drop=[post]) < 300
        assert set_role(ann, guest, "reader", keep=[post]) < 300
    count = lambda text: sqlite3.connect(bob.dir + ".db", timeout=30).execute("SELECT count(*) FROM messages WHERE payload = ?", (text,)).fetchone()[0]
    sleep(5), say(ann, "later", [bob])
    assert until(lambda: count(b"later") and count(b"hello") == 30, 10), "the inbox did not get the posts"
    bob.ok("DELETE", "")
    assert until(lambda: not bob.ok("GET", "/v1/node")["leaving"], 30), "Bob did not finish leaving"
    sh("tc", "qdisc", "add", "dev", f"v{bob.n}", "root", "tbf", "rate", "256kbit", "burst", "2k", "latency", "400ms")
    sleep(3), bob.join(ann, from_now=True), bob.ok("POST", "/sync", timeout=40), say(ann, "last", [bob])
    assert until(lambda: count(b"last") and bob.status()["records_synced"], 20), "the inbox did not catch up"
    until(lambda: count(b"hello") == 30, 8)
    stand = sum(not any(v.get(k) for k in ("void", "erased", "unknown")) for v in bob.ok("POST", "/verdicts", {"messages": headers})["verdicts"])
    return count(b"hello") == 30, f"the inbox shows {count(b'hello')} of 30 posts, of which {stand} stand at its node"

launch(case, 178)
