#!/usr/bin/env python3
"""Bob's inbox.py has a post from each of 30 members. He leaves, a moderator redacts those posts, and he joins again from now, on a line of 256 kbit/s.
Right (W10, and the example's own promise to follow redactions): the inbox ends up with none of the texts. With `control` he only sleeps meanwhile."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
import sqlite3
from owned_club import *

INBOX = os.path.join(os.environ.get("SKEIN_SRC", "."), "examples/inbox/inbox.py")

def case(net):
    (ann, bob), posts = club(net, 2), []
    net.inside(bob.ns, lambda: subprocess.Popen([sys.executable, INBOX, bob.dir, bob.dir + ".db", "follow"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    for _ in range(30):
        guest = Node(net).start().join(ann)
        posts.append(say(guest, "secret", [ann, bob])["post"]), guest.ok("DELETE", "?discard=true"), guest.kill()
    count = lambda text: sqlite3.connect(bob.dir + ".db", timeout=30).execute("SELECT count(*) FROM messages WHERE payload = ?", (text,)).fetchone()[0]
    say(ann, "later", [bob])
    if not until(lambda: count(b"secret") == 30, 10):
        raise RuntimeError("the inbox did not get the posts")
    bob.ok("POST", "/v1/node/sleep") if CONTROL else bob.ok("DELETE", "")
    if not until(lambda: not bob.ok("GET", "/v1/node")["leaving"], 30):
        raise RuntimeError("Bob did not finish leaving")
    redact_alone(ann, posts), sleep(5)
    sh("tc", "qdisc", "add", "dev", f"v{bob.n}", "root", "tbf", "rate", "256kbit", "burst", "2k", "latency", "400ms")
    bob.ok("POST", "/v1/node/wake") if CONTROL else bob.join(ann, from_now=True)
    bob.ok("POST", "/sync", timeout=40), say(ann, "last", [bob])
    if not until(lambda: count(b"last") and bob.status()["records_synced"], 20):
        raise RuntimeError("the inbox did not catch up")
    until(lambda: not count(b"secret"), 8)
    return not count(b"secret"), f"the inbox still shows {count(b'secret')} of 30 redacted texts"

launch(case)
