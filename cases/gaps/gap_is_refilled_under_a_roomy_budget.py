#!/usr/bin/env python3
"""Dan has GiveUpAfter, and his node has a disk budget of 64 MiB for 20 channels, 19 of which are empty. The other holds 2 MB of old photos, so he uses 3% of the budget.
He sleeps through 40 confirmed short lines, meets only a newcomer, and his node gives the lines up by itself. Ann and Cay return, stay for 30 s, and leave.
Right (docs/retention.md: "the returned history and all newer messages must fit into half of the channel's room"): Dan gets the lines.
They and all that is newer take about 10 KB, and half of even an equal share is 1.6 MiB. With `control` the channel has no old photos."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from bulk import *

def case(net):
    intro, (ann, cay, dan, bob), began = Node(net), [Node(net).start() for _ in range(4)], now()
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes]
    dan.ok("PUT", "/v1/node/disk-budget", {"bytes": 64 << 20})
    for i in range(19):
        dan.ok("POST", "/v1/channels", {"name": f"empty {i}"})
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann), dan.join(ann, give_up_after_seconds=5)
    linked([ann, cay, dan]), dan.ok("POST", "/sync"), chatter(ann, 1, readers=[cay, dan])
    if "control" not in sys.argv:
        chatter(ann, 40, 50000, [cay, dan], rate=20)
    dan.ok("POST", "/sync"), sleep(3), tell("sleep", dan)
    ids = {sleep(0.1) or ann.send(f"line {i}") for i in range(40)}
    lacks, copies = lambda: len(ids - set(dan.ids())), lambda: sum(bool(n.ok("GET", "/v1/node")["leaving"]) for n in (ann, cay))
    sleep(3), bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob, cay])
    assert until(lambda: not ann.status()["outbox"], 20), "the lines were not confirmed"
    tell("sleep", ann, cay), sleep(1), tell("wake", dan)
    assert until(lambda: dan.status()["gaps"], 80), "Dan gave nothing up: " + dan.brief()
    sleep(3), tell("wake", ann, cay)
    assert until(lambda: len(dan.status()["neighbours"]) > 1, 30), "Dan met no holder"
    until(lambda: not lacks(), 30, 1), sleep(max(0, began + 65 - now()))  # leavers believe an introducer only after its first minute
    beside = lacks()
    ann.ok("DELETE", ""), cay.ok("DELETE", ""), until(lambda: not copies(), 25, 1)
    return not lacks(), (f"beside the holders Dan lacked {beside} of 40 confirmed lines; after they left he lacks {lacks()}, and they have {copies()} copies; "
                         f"his log takes {du(dan.dir + '/log') >> 10} KB; {dan.brief()}")

launch(case, 178)
