#!/usr/bin/env python3
"""SKEIN [control|short]. Ann's whole disk is imaged. She writes three lines that only Hal gets, and the image is put back. She writes a follow-up, and then streams 12,000 lines in a lively chat. Hal returns.
Right (docs/recovery.md: after a snapshot's message, "one from the same folder with an earlier date" is marked): Dee, who keeps 160 KB, gets the three marked, as Cy does, or not at all.
With `control` Dee has no limit. With `short` Ann streams 2,000 lines."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    ann, count = Node(net), 2000 if "short" in sys.argv else 12000
    disk, ann.dir = ann.dir + ".disk", ann.dir + ".disk/node"
    mount = lambda: sh("mount", "-o", "loop", disk + ".img", disk)
    os.mkdir(disk), sh("truncate", "-s", "200M", disk + ".img"), sh("mkfs.ext4", "-q", disk + ".img"), mount()
    ann.start().create()
    cy, eve, fay = (Node(net).start().join(ann) for _ in range(3))
    dee = Node(net).start().join(cy, **({} if "control" in sys.argv else {"retain_bytes": 160_000}))
    others = [cy, dee, eve, fay]
    linked([ann, *others]), chatter(ann, 3, readers=others), [n.ok("POST", "/sync") for n in (ann, *others)], sleep(3)
    [n.kill() for n in (ann, *others)], sh("umount", disk), sh("cp", "--sparse=always", disk + ".img", disk + ".snapshot"), mount(), ann.start()
    hal = Node(net).start().join(ann)
    sleep(2)
    forgotten = [ann.send(f"pay {i}") for i in range(3)]
    assert until(lambda: hal.has(forgotten[-1]), 30), "Hal did not get the lines"
    ann.kill(), hal.kill(), sh("umount", disk), os.rename(disk + ".snapshot", disk + ".img"), mount(), [n.start() for n in (ann, *others)], sleep(3)
    later = ann.send("cancel that")
    assert until(lambda: dee.has(later), 30), "the follow-up did not come"
    done = threading.Event()
    def chat():
        while not done.wait(0.01):
            cy.send("chat")
    net.spawn(chat), sleep(6)
    [t.join() for t in [net.spawn(chatter, ann, count // 8, 20, (), 60) for _ in range(8)]]
    last = ann.send("end")
    done.set()
    assert until(lambda: dee.state(last) == "confirmed", 60)
    sleep(3), hal.start()
    assert until(lambda: cy.state(forgotten[-1]), 70, 1), "the lines did not come back"
    until(lambda: dee.has(forgotten[-1]), 25, 1)
    marks = [[bool(m.get("late")) for m in n.log() if m.get("id") in forgotten] for n in (cy, dee)]
    print(*[l for l in dee.stderr().splitlines() if "DBG" in l][:2])
    return all(map(all, marks)), f"{sys.argv[2:]} the three lines' marks at Cy and Dee: {marks}; Dee has trimmed {dee.status()['trimmed']}"

launch(case, 240)
