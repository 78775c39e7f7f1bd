#!/usr/bin/env python3
"""A mute has voided a post of Sam's, and eight chat folders have it so. A second call keeps the post. Each folder then runs `skein chat --history=-1` from a pipe, and gets its first answer after 3.2 s.
Right (G4, W10): a chat that exits 0 has printed the post. With `control` the answer comes at once."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    fleet, (ann, sam), scripts = Fleet(net), club(net, 2), [Node(net) for _ in range(8)]
    fleet.attach(ann)
    invite, sent = ann.invite(), say(sam, "the minutes", [ann])
    def chat(host):
        command = [net.binary, "chat", "--dir", host.dir, "--listen", host.ip + ":7000", "--history=-1", invite]
        done = net.inside(host.ns, lambda: subprocess.run(command, input="", text=True, capture_output=True))
        return done.returncode, "the minutes" in done.stdout
    mute = lambda **more: ann.ok("PUT", f"/members/{sam.key}", {"role": "reader", **more}, timeout=40)
    kept(sam, sent["id"]), mute(drop=[sent["post"]])
    if any(chat(host) != (0, False) for host in scripts):
        raise RuntimeError("a chat did not get the void post")
    mute(keep=[sent["post"]]), sleep(2)
    if not shows(ann, "the minutes") or not shows(sam, "the minutes"):
        raise RuntimeError("the post does not stand")
    results = []
    for host in scripts:
        if not CONTROL:
            net.isolate(host.ip, host), threading.Timer(3.2, net.heal, [host.ip]).start()
        results.append(chat(host))
    return (0, False) not in results, f"{results.count((0, False))} of 8 chats exited 0 without the post, and {results.count((0, True))} with it"

launch(case)
