#!/usr/bin/env python3
"""In each of two channels, 30 messages are kept while Bob's phone is off. Two keepers lose their folders, and on the third, whose syncs take 100 ms, four bytes go bad in each ninth record.
The operator runs `accept-loss`, and waits until all three are ready. Right (docs/keepers.md: it gives up the bad bytes, and goes on with what is left; Y4): Bob's Sync by keepers
fails, or brings the 21 sound messages after those. With `control` no bytes go bad. With `wipe` the third keeper's folder is then lost too. Needs strace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann, bob, ids = Fleet(net), Node(net).start(), Node(net).start(), {}
    a, b, c = fleet.keepers
    ready = lambda: all((s := k["status"]) and s["ready"] == s["seats"] and not s.get("broken") for k in json.loads(fleet.command("status", "--json"))["keepers"])
    for _ in range(2):
        fleet.attach(ann.create(owner_key=os.urandom(32).hex())), bob.join(ann).ok("POST", "/sync?by=keepers")
        ids[ann.channel] = []
    sleep(1), bob.kill()
    for ann.channel in ids:
        ids[ann.channel] += [ann.send(payload(f"m{i}", 2000)) for i in range(30)]
        assert kept(ann, ids[ann.channel][-1])
    sleep(3), ann.kill()
    for k in a, b, c:
        k.proc.terminate(), k.proc.wait()
    for a.channel in [] if "control" in sys.argv else ids:
        with open(a.file("*.log"), "r+b") as f:
            f.seek(Stored(f.read()).index(b"m8 888") + 1000), f.write(b"zzzz")
    shutil.rmtree(b.dir), shutil.rmtree(c.dir)
    with open(slowed := net.folder + "/slow", "w") as f:
        f.write(f'#!/bin/sh\nexec strace -D -f --seccomp-bpf -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=100ms {net.binary} "$@"\n')
    os.chmod(slowed, 0o755)
    binary, net.binary = net.binary, slowed
    fleet.start(a)
    net.binary = binary
    fleet.start(b), fleet.start(c)
    sleep(5), fleet.command("accept-loss")
    assert until(ready, 60, 1)
    if "wipe" in sys.argv:
        a.kill(), shutil.rmtree(a.dir), fleet.start(a), until(ready, 40, 1), sleep(40)
    bob.start()
    got = [(bob.call("POST", "/sync?by=keepers&wait=3")[0], len(set(ids[bob.channel]) - set(bob.ids())), bob.status()["parked"]) for bob.channel in ids]
    return all(status != 204 or lacking <= 1 for status, lacking, _ in got), f"by channel, the Sync's status, and how many Bob lacks and has parked: {got}"

launch(case)
