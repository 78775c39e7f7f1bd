#!/usr/bin/env python3
"""Only Cat holds Bob's confirmed question, and she is offline. Ann bans her by mistake and undoes that after a restart (with `naps`, a sleep and wake). Bob is restored from an earlier backup.
Right (C1, C5, O1): he refuses new messages until Cat, a writer, is back. With `control` she is muted, not banned."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    ann, bob, cat = club(net, 3)
    say(cat, "hello", [ann, bob]), sleep(3)
    c = bob.dial(20)
    c.request("GET", "/v1/node/backup", None, {"Authorization": "Bearer " + bob.token})
    r = c.getresponse()
    assert r.status == 200, r.status
    backup = r.read()
    ann.proc.terminate(), ann.proc.wait()
    question = say(bob, "the question", [cat])["id"]
    assert bob.state(question, 20) == "confirmed"
    bob.kill(), cat.proc.terminate(), cat.proc.wait()
    ann.start()
    dan = Node(net).start().join(ann)
    ann.ok("POST", "/sync", timeout=40)
    assert set_role(ann, cat, "reader" if CONTROL else "none", keep=[]) == 204
    for n in (ann,):
        sleep(2)
        if "naps" in sys.argv:
            n.ok("POST", "/v1/node/sleep"), sleep(1), n.ok("POST", "/v1/node/wake")
        elif "retain" in sys.argv:
            n.join(ann, retain_seconds=86400)
        else:
            n.proc.terminate(), n.proc.wait(), n.start()
        n.ok("POST", "/sync", timeout=40), sleep(2)
    assert set_role(ann, cat, "writer") == 204
    shutil.rmtree(bob.dir), os.mkdir(bob.dir, 0o700)
    subprocess.run(["tar", "-x", "-C", bob.dir], input=backup, check=True)
    bob.start()
    began = now()
    if not until(lambda: not bob.status()["recovering"], 65, 0.5):
        return True, "Bob waits: " + str(bob.status()["recovering"])
    took, later = now() - began, bob.send("what follows the question")
    cat.start()
    assert until(lambda: ann.has(question) and ann.has(later), 40)
    ids = ann.ids()
    return ids.index(question) < ids.index(later), f"Bob's recovery ended after {took:.0f} s without Cat; Ann has his question at {ids.index(question)} and his later message at {ids.index(later)}"

launch(case)
