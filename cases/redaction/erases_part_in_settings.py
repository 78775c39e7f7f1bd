#!/usr/bin/env python3
"""Bob, on 128 kbit/s, fetches the start of Ann's post of 60 KB in two wakes of 2 s. She redacts it. He starts on a good line while the keepers are out of reach, and gets it from Ann, erased. Three syncs with keepers follow.
Right (W8): its text is in none of his files, nor in his backup. With `control` his line is good all along."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

import re
TEXT = b"a text that must leave every disk"

def amount(data):
    """How many bytes of the post the data hold, also in base64."""
    forms = [data] + [base64.b64decode(run[:len(run) // 4 * 4]) for run in re.findall(rb'"([A-Za-z0-9+/]{1000,})', data)]
    return max(Stored(form).count(TEXT) for form in forms) * len(TEXT)

def case(net):
    fleet, ann, bob = Fleet(net), Node(net).start().create(owner_key="5a" * 32), Node(net).start()
    fleet.attach(ann), bob.join(ann), kept(ann, ann.send("welcome")), bob.ok("POST", "/sync?by=keepers"), sleep(3), bob.ok("POST", "/v1/node/sleep")
    sent = ann.post(TEXT.decode() * 1800, "k")[1]
    assert kept(ann, sent["id"])
    ann.ok("POST", "/v1/node/sleep")
    sh("tc", "qdisc", "add", "dev", f"v{bob.n}", *f"root tbf rate {'100mbit' if 'control' in sys.argv else '128kbit'} burst 4k latency 300ms".split())
    for _ in range(2):
        bob.ok("POST", "/v1/node/wake"), bob.call("POST", "/sync?wait=2"), bob.ok("POST", "/v1/node/sleep"), sleep(1)
    sh("tc", "qdisc", "del", "dev", f"v{bob.n}", "root")
    ann.ok("POST", "/v1/node/wake"), ann.ok("POST", "/redactions", {"posts": [sent["post"]]}), ann.ok("POST", "/sync?by=keepers"), sleep(3)
    net.cut("keepers", [bob], fleet.keepers)
    bob.kill(), bob.start(), bob.ok("POST", "/sync", timeout=40), net.heal("keepers")
    for i in range(3):
        kept(ann, ann.send(f"later {i}"))
        sleep(3), bob.ok("POST", "/sync?by=keepers"), bob.kill(), bob.start()
    assert bob.ok("GET", "/messages/" + sent["id"]).get("erased"), "not erased"
    c = bob.dial(20)
    c.request("GET", "/v1/node/backup", headers={"Authorization": "Bearer " + bob.token})
    found = {"a new backup": amount(c.getresponse().read())}
    bob.proc.terminate(), bob.proc.wait()
    found |= {path[-20:]: amount(stored(path).data) for path in glob.glob(bob.dir + "/**", recursive=True) if os.path.isfile(path) and os.path.getsize(path) < 1e6}
    found = {where: n for where, n in found.items() if n}
    return not found, f"Bob reads the post as erased; bytes of its text that he still stores: {found}"

launch(case, 170)
