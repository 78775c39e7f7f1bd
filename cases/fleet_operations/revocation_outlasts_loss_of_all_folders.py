#!/usr/bin/env python3
"""The keepers' servers have the list that was copied to them at the set-up. The operator revokes an account. Later all three keepers lose their folders and restart,
and the operator runs accept-loss from the fleet's folder, whose list has the revocation. The revoked account's node stays online, and its app makes no call but a send.
Right (docs/keepers.md: a revoked account "can add nothing"): the keepers do not keep its message, or accept-loss fails.
With `control` the servers have the newest list. With `call` the app attaches the fleet again itself."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    operators, servers, ticket = fleet.dir, shutil.copytree(fleet.dir, fleet.dir + ".servers"), fleet.command("pass", "--account", "app")
    ann.ok("PUT", "/fleet", {"fleet": ticket}, timeout=40)
    assert kept(ann, ann.send("hello")), "the message was not kept"
    fleet.command("revoke", "app")
    for k in fleet.keepers:
        k.kill(), shutil.rmtree(k.dir)
    fleet.dir = operators if "control" in sys.argv else servers
    for k in fleet.keepers:
        fleet.start(k)
    fleet.dir = operators
    sleep(8)
    try:
        fleet.command("accept-loss")
    except RuntimeError as refusal:
        return True, f"accept-loss failed: {refusal}"
    if "call" in sys.argv:
        ann.call("PUT", "/fleet", {"fleet": ticket}, timeout=40)
    began, id = now(), ann.send("from a revoked account")
    is_kept = until(lambda: kept(ann, id), 80, 1)
    lists = [k["status"]["list"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]
    return not is_kept, f"after {now() - began:.0f} s the message is kept: {is_kept}; the keepers go by lists {lists}; the status says: {fleet.command('status').splitlines()[0]}"

launch(case, 150)
