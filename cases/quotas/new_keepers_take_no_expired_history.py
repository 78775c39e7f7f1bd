#!/usr/bin/env python3
"""No fault. A fleet has a retention by age, and a quota that is ample for it. 1.2 MB of Ann's history have expired there. Two keepers are replaced.
Ann's app starts, and writes a short line every few seconds.
Right (docs/retention.md: what is older than the fleet's retention is no hole): each line is kept, and the expired history stays gone.
With `control` no keeper is replaced."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    used = lambda: [k["status"]["bytes"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]
    fleet.command("set", "--retain-age", "30s"), fleet.attach(ann)
    if not kept(ann, [ann.send(payload(f"old{i}", 4000)) for i in range(300)][-1]):
        raise RuntimeError("a message was not kept")
    sleep(3), ann.proc.terminate(), ann.proc.wait()
    if not until(lambda: max(used()) < 50000, 50, 1):
        raise RuntimeError("the history did not expire")
    fleet.command("set", "--channel-bytes", "300KB")
    for seat in range(0 if "control" in sys.argv else 3 if "three" in sys.argv else 1 if "one" in sys.argv else 2):
        if seat < 2:
            fleet.replace(seat)
        else:
            k = fleet.keepers[2]
            k.kill(), shutil.rmtree(k.dir), fleet.start(k), sleep(4)
    ann.start()
    end, results, most = now() + 70, [], [0] * 3
    while now() < end:
        reply = ann.call("GET", f"/messages/{ann.send('news')}?wait=5&until=kept")[1]
        results.append(reply.get("kept") or reply.get("code")), sleep(2)
        most = list(map(max, most, used()))
    return set(results) == {True} and max(most) < 100000, f"the lines were kept: {dict(collections.Counter(results))}, the last {results[-1]}; the keepers held up to {most} bytes"

launch(case)
