#!/usr/bin/env python3
"""Bob syncs ten times and sleeps. The moderator bans the fleet and attaches another. Bob wakes and calls Sync, with all keepers in reach and the other phones asleep.
Right (docs/promises.md): it returns once he is up to date. With `control` the fleet stays."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    first, (ann, bob, cay) = Fleet(net), club(net, 3)
    first.attach(ann), kept(bob, bob.send("hello")), [bob.ok("POST", "/sync?by=keepers") for _ in range(10)]
    bob.ok("POST", "/v1/node/sleep"), os.rename(first.dir, first.dir + "1")
    if not CONTROL:
        ann.ok("PUT", f"/members/{ann.status()['fleet']['key']}", {"role": "none"}), Fleet(net).attach(ann)
    assert kept(ann, news := ann.send("news"))
    sleep(5), [n.ok("POST", "/v1/node/sleep") for n in (ann, cay)], bob.ok("POST", "/v1/node/wake")
    status, reply = bob.call("POST", "/sync?wait=30", timeout=40)
    return status == 204, f"Sync got {status} {reply}; Bob has the news: {bob.has(news)}, and Ann's fleet: {bob.status().get('fleet', {}).get('key') == ann.status()['fleet']['key']}; {bob.brief()}; synced: {bob.status()['synced']}; the next Sync gets {bob.call('POST', '/sync?wait=5')[0]}"

launch(case)
