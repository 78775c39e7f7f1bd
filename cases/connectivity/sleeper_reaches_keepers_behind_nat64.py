#!/usr/bin/env python3
"""Bob's phone is on a mobile network that has only IPv6. Its NAT64 has a prefix of the carrier's own, which ipv4only.arpa shows. The keepers have IPv4 addresses.
He joins a channel there and syncs, so the network works. His app is ended, and Ann writes. The app starts again as in the tutorial, with its node asleep,
and asks for the list of channels, previews the channel and subscribes to pushes.
Right (docs/previews.md: "All these calls work while the channel sleeps"; docs/embedding.md: the node "works on networks that have only IPv6"): all three succeed,
and the summary counts one new message. With `control` the carrier uses the well-known prefix."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from town import *

def case(net):
    town = Town(net, pushes=True)
    nat64(net, town.fleet, "64:ff9b::" if CONTROL else "2001:db8:64::")
    ann, bob = town.phone().start(), Roamer(net, "v6").start()
    ann.app.Foreground(), bob.app.Foreground()
    id = town.channel("lunch", [ann, bob])
    bob.app.Background(3000), sleep(2), bob.kill()
    assert ann.c(id).Kept(ann.c(id).Send("key", b"news"), 10000) == "kept"
    bob.start()
    summary = bob.node.Summaries(15000)[0]
    page = attempt(bob.c(id).Preview().Latest, 50, 15000)
    subscribed = attempt(bob.app.EnablePushes, id, town.gateway.url + "/upbob?up=1", False)
    bob.c(id).Wake(), bob.c(id).SyncBy(True, 15000)  # The keepers are in reach all the while.
    return (summary["NewMessages"] == 1 and not isinstance(page, Thrown) and subscribed is None,
            f"summary: {summary['Error'] or summary['NewMessages']}; preview: {page if isinstance(page, Thrown) else len(page)}; Subscribe: {subscribed or 'done'}; once awake, keepers answered")

launch(case, 170)
