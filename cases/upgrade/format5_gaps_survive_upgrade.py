#!/usr/bin/env python3
"""All nodes run the earlier release. Three readers sleep through 40 confirmed lines and give them up beside a newcomer: one by an
age limit, one by GiveUpAfter, and one by hand. The readers are killed and upgraded. The holders, still of the earlier release, wake and leave.
Right (retention.md): each folder opens with the same log and gaps, and each reader then gets every line that it lacked, once and marked late."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    intro, (ann, cay, bob, *readers) = Node(net), [Node(net).start() for _ in range(6)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes]
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann)
    for reader, options in zip(readers, ({"retain_seconds": 30 * 86400}, {"give_up_after_seconds": 5}, {})):
        reader.join(ann, **options)
    linked([ann, cay, *readers]), chatter(ann, 1, readers=[cay, *readers])
    [n.ok("POST", "/sync") for n in readers], sleep(3), tell("sleep", *readers)
    ids = {sleep(0.1) or ann.send(f"line {i}") for i in range(40)}
    sleep(3), bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob, cay])
    assert until(lambda: not ann.status()["outbox"], 20), "the lines were not confirmed"
    tell("sleep", ann, cay), sleep(1), tell("wake", *readers)

    def all_gave_up():
        if readers[2].status()["missing"]:
            readers[2].ok("POST", "/give-up")
        return all(n.status()["gaps"] for n in readers)

    assert until(all_gave_up, 130, 1), "a reader gave nothing up"
    sleep(3)
    stored = lambda: [(n.ids(), n.status()["gaps"]) for n in readers]
    before, net.binary = stored(), new
    for reader in readers:
        reader.kill(), reader.start()
    whole = stored() == before
    tell("wake", ann, cay)
    assert until(lambda: all(len(n.status()["neighbours"]) > 3 for n in readers), 40), "a reader met no holder"
    ann.ok("DELETE", ""), cay.ok("DELETE", "")
    lacked = [sorted(ids - set(had)) for had, _ in before]  # the newcomer has given them the very newest line
    assert min(map(len, lacked)) >= 30, "the gaps were small"
    late = lambda: [sorted(m["id"] for m in n.log() if m.get("late")) for n in readers]
    refilled = until(lambda: late() == lacked and all(len(n.ids()) == len(set(n.ids())) for n in readers), 40, 1)
    left = until(lambda: not any(n.ok("GET", "/v1/node")["leaving"] for n in (ann, cay)), 30, 1)
    return whole and refilled and left, f"the folders opened whole: {whole}; the readers lacked {[len(x) for x in lacked]} lines, and have {[len(x) for x in late()]} marked late; the holders have left: {left}"

launch(case, 290)
