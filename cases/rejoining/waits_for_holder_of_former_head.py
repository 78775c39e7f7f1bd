#!/usr/bin/env python3
"""No fault, no retention, and nobody calls GiveUp. While N sleeps, A sends "pay Bob 10" under a key, and K confirms it. A leaves, and hands its log
to K. Then K sleeps and N is awake. A joins again, repeats its send and writes "cancel that payment". Then K wakes.
By default N has joined from now, and A wrote offline, so its message is lower than N's start. With `gone`, N keeps everything, but
A was once the last to leave this channel.

Right: A waits for K, which it knows to be a member. The repeat posts nothing, and N has the first message before the second (E7, B3).
control: N keeps everything, and A has not left before."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    control, gone, (k, a), n = "control" in sys.argv, "gone" in sys.argv, net.members(2), Node(net).start()
    nap, wake = (lambda m: m.ok("POST", "/v1/node/sleep")), lambda m: m.ok("POST", "/v1/node/wake")
    def leave(m):
        m.ok("DELETE", "")
        if not until(lambda: not m.ok("GET", "/v1/node")["leaving"], 20):
            raise RuntimeError("a member did not leave")
    invite = k.invite()
    chatter(k, 20, readers=[k, a])
    if gone and not control:
        leave(k), leave(a), k.join(invite), a.join(invite)
        if not until(lambda: not k.status()["recovering"] and not a.status()["recovering"], 60):
            raise RuntimeError("they did not recover")
    nap(a), chatter(k, 5)
    n.join(invite, from_now=not (control or gone)), n.ok("POST", "/sync?wait=30", timeout=40), chatter(k, 1, readers=[n])
    invite = n.invite()
    nap(n)
    first = a.send("pay Bob 10", "order-17")
    wake(a)
    if a.state(first, 30) != "confirmed":
        raise RuntimeError("not confirmed")
    leave(a), nap(k), wake(n), a.join(invite)
    cancel = lambda: a.post("cancel that payment", "order-18")[1].get("id")
    again = a.send("pay Bob 10", "order-17")
    until(cancel, 70) and sleep(3)
    wake(k)
    second = until(cancel, 60)
    if {again, a.send("pay Bob 10", "order-17")} != {first} or not second:
        return False, f"the repeat got {again} for {first}, and the second message got {second}"
    if not until(lambda: n.has(first) and n.has(second), 60):
        raise RuntimeError("N lacks a message: " + n.brief())
    log = [m for m in n.log() if m["id"] in (first, again, second)]
    return [m["id"] for m in log] == [first, second], (
        f"N's log: {[(base64.b64decode(m['payload']).decode(), 'first' * (m['id'] == first), 'late' * bool(m.get('late'))) for m in log]}; "
        f"skipped at N {n.status()['skipped']}, at A {a.status()['skipped']}")

launch(case)
