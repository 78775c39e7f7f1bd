#!/usr/bin/env python3
"""A spammer's ten posts are kept while Ann, the moderator, sleeps. She has its key from a notification. She wakes, bans it with redaction, and syncs.
Right (docs/abuse.md): the posts are erased, or the call fails. With `control` she syncs first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create(owner_key="11" * 32)
    fleet.attach(ann), kept(ann, ann.send("welcome"))
    invite = ann.invite()
    ann.ok("POST", "/v1/node/sleep")
    spammer = Node(net).start().join(invite)
    spammer.ok("POST", "/sync?by=keepers")
    ids = [spammer.send(f"spam {i}") for i in range(10)]
    kept(spammer, ids[-1]), spammer.kill()
    net.isolate("radio", ann), net.spawn(lambda: (sleep(0.3), net.heal("radio")))
    ann.ok("POST", "/v1/node/wake"), "control" in sys.argv and ann.ok("POST", "/sync?by=keepers")
    status = ann.call("PUT", f"/members/{spammer.key}", {"role": "none", "redact": True})[0]
    ann.ok("POST", "/sync?by=keepers"), sleep(5)
    erased = sum(bool(m.get("erased")) for m in ann.log())
    return status == 409 or erased == len(ids), f"the call got {status}, and {erased} of {len(ids)} posts are erased"

launch(case)
