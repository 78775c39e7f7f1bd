#!/usr/bin/env python3
"""Dan keeps 30 days. While the keepers are down he meets only a newcomer, and gives up 20 kept messages of 10 KB by himself. The keepers return. At 200 kbit/s he then wakes twelve times for 4.5 s to sync.
Right (retention.md; visits.md: a catch-up on a thin line goes on where it stopped): he gets them. With `control` he gives nothing up, and fetches the same messages in the same wakes.
With `long` the messages have 60 KB, and the line 400 kbit/s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, dan, bob), fleet = Node(net), [Node(net).start() for _ in range(3)], Fleet(net)
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell, control = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes], "control" in sys.argv
    received = lambda: net.inside(dan.ns, lambda: json.loads(sh("ip", "-j", "-s", "link", "show", "eth0"))[0]["stats64"]["rx"]["bytes"])
    fleet.attach(ann.create(introducers=[intro.ip + ":7400"]))
    dan.join(ann, retain_seconds=30 * 86400), chatter(ann, 1, readers=[dan]), dan.ok("POST", "/sync"), sleep(2), tell("sleep", dan)
    ids = [sleep(0.1) or ann.send(payload(f"picture {i}", 60000 if "long" in sys.argv else 10000)) for i in range(20)]
    assert kept(ann, ids[-1]), "the messages were not kept"
    sleep(2), bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob]), tell("sleep", ann)
    if not control:
        [k.kill() for k in fleet.keepers], tell("wake", dan)
        assert until(lambda: dan.status()["gaps"], 80), "Dan gave nothing up: " + dan.brief()
        sleep(3), tell("sleep", dan), [fleet.start(k) for k in fleet.keepers], sleep(5)
    sh("tc", "qdisc", "add", "dev", f"v{dan.n}", "root", "tbf", "rate", "400kbit" if "long" in sys.argv else "200kbit", "burst", "4k", "latency", "400ms")
    lacks, before, syncs = lambda: len(set(ids) - set(dan.ids())), received(), []
    at_first = lacks()
    while lacks() and len(syncs) < 12:
        woke = now()
        tell("wake", dan), syncs.append(dan.call("POST", "/sync?wait=4")[0]), sleep(max(0, woke + 4.5 - now())), tell("sleep", dan), sleep(0.5)
    return not lacks(), f"Dan lacked {at_first} of 20 kept messages, and lacks {lacks()} after {len(syncs)} wakes and {(received() - before) // 1000} KB; Syncs: {syncs}; {dan.brief()}"

launch(case, 200)
