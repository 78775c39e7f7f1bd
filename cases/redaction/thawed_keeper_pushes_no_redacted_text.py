#!/usr/bin/env python3
"""One keeper is frozen (SIGSTOP, as by a paused virtual machine) just after a post was sent. A moderator redacts the post, and the other
two keepers end its Sync. The keeper goes on 15 s later, with its siblings in reach. That happens in 24 channels at once.
Right (docs/abuse.md, cases/redaction/reminder_push_has_no_redacted_text.py): no push that is made after that has the text.
With `control` the keeper is killed and started instead."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Gateway, subscribe

def case(net):
    sh("mount", "-t", "tmpfs", "disks", net.folder)  # so that other programs' writes do not slow the set-up
    gateway, fleet, mod, bob = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start(), Node(net).start()
    keeper, control, pushes = fleet.keepers[0], "control" in sys.argv[2:], {}
    for _ in range(24):
        fleet.attach(mod.create(owner_key="11" * 32)), bob.join(mod).ok("POST", "/sync?by=keepers", timeout=40)
        pushes[mod.channel] = subscribe(gateway, bob)
    bob.ok("POST", "/v1/node/sleep"), sleep(3), [mod.send("hello") for mod.channel in pushes], sleep(0.4)
    ids = {mod.channel: mod.send("illegal text") for mod.channel in pushes}  # their pushes wait, since a channel pushes at most every 2 s
    sleep(0.4), keeper.kill() if control else keeper.proc.send_signal(signal.SIGSTOP)
    for mod.channel, id in ids.items():
        mod.ok("POST", "/redactions", {"posts": [mod.ok("GET", f"/messages/{id}")["post"]]}), mod.ok("POST", "/sync?by=keepers", timeout=40)
    mod.ok("POST", "/v1/node/sleep"), sleep(15), [got.clear() for got in pushes.values()]
    fleet.start(keeper) if control else keeper.proc.send_signal(signal.SIGCONT), sleep(6)
    shown = sum(any(b"illegal" in base64.b64decode(p.get("message", {}).get("payload") or "") for p in got) for got in pushes.values())
    return not shown, f"15 s after two keepers had the redactions, {shown} of the 24 texts were pushed"

launch(case)
