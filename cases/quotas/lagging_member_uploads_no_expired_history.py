#!/usr/bin/env python3
"""No fault. A fleet has a retention by age, and a quota that is ample for it. 600 KB of history have expired there. Two keepers are replaced.
Bob, who had missed the last line of that history, starts his app and writes a short line every two seconds.
Right (docs/retention.md: what is older than the fleet's retention is no hole; K7): each line is kept, and the expired history stays gone.
With `control` Bob has missed nothing. With `unsent` he has missed nothing, but wrote a line offline.
With `none` or `one`, that many keepers are replaced."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann, bob = Fleet(net), Node(net).start().create(), Node(net).start()
    used = lambda: [k["status"]["bytes"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]
    fleet.command("set", "--retain-age", "30s"), fleet.attach(ann), bob.join(ann)
    last = [ann.send(payload(f"old{i}", 4000)) for i in range(150)][-1]
    if not kept(ann, last) or not until(lambda: bob.has(last), 10):
        raise RuntimeError("a message did not spread")
    sleep(2)
    if "unsent" in sys.argv:
        net.isolate("offline", bob), bob.send("written offline")
    bob.proc.terminate(), bob.proc.wait(), net.rule("offline")
    if not {"control", "unsent"} & set(sys.argv) and not kept(ann, ann.send("the line that Bob misses")):
        raise RuntimeError("a message was not kept")
    sleep(1), ann.proc.terminate(), ann.proc.wait()
    if not until(lambda: max(used()) < 50000, 50, 1):
        raise RuntimeError("the history did not expire")
    sleep(8), fleet.command("set", "--channel-bytes", "300KB")
    for seat in range(0 if "none" in sys.argv else 1 if "one" in sys.argv else 2):
        fleet.replace(seat)
    bob.start()
    end, results, most = now() + 20, [], [0] * 3
    while now() < end:
        reply = bob.call("GET", f"/messages/{bob.send('news')}?wait=5&until=kept")[1]
        results.append(reply.get("kept") or reply.get("code")), sleep(2)
        most = list(map(max, most, used()))
    return set(results) == {True} and max(most) < 100000, f"the lines were kept: {dict(collections.Counter(results))}; the keepers held up to {most} bytes"

launch(case, 175)
