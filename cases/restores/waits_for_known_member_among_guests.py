#!/usr/bin/env python3
"""A channel never has more than nine members: Ann, Bob and Cay, and six guests at a time. Each guest joins, syncs and leaves in good order, while Bob's phone sleeps.
After 60 guests, three members are left. Ann is backed up, and asks a question that only Cay confirms. Cay sleeps, Bob wakes, and Ann is restored.
Right (docs/recovery.md): in a channel of up to 48 members, Ann refuses new messages until Cay, whom she knows, has answered. So nobody reads her next message before her question.
With `control` there are 30 guests."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    nap, wake = (lambda n: n.ok("POST", "/v1/node/sleep")), lambda n: n.ok("POST", "/v1/node/wake")
    intro, (ann, bob, cay) = Node(net), [Node(net).start() for _ in range(3)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    ann.create(introducers=[intro.ip + ":7400"]), bob.join(ann), cay.join(ann), linked([ann, bob, cay]), chatter(ann, 1, readers=[bob, cay])
    met = set()
    while len(met) < (30 if "control" in sys.argv else 60):
        guests = [Node(net).start().join(bob) for _ in range(6)]
        [g.ok("POST", "/sync?wait=30", timeout=40) for g in guests], sleep(1)
        met |= {g.key for g in guests}
        nap(bob)
        for g in guests:
            g.ok("DELETE", "")
            if not until(lambda: not g.ok("GET", "/v1/node")["leaving"], 30):
                raise RuntimeError("a guest did not leave")
            g.kill()
        wake(bob), bob.ok("POST", "/sync?wait=30", timeout=40)
        sleep(16 * (len(met) == 6))  # Bob asks who has left, as he does once an hour
    net.inside(ann.ns, lambda: sh(net.binary, "backup", "--dir", ann.dir, ann.dir + ".tar"))
    nap(bob), sleep(1)
    question = ann.send("shall I sell?")
    if ann.state(question, 30) != "confirmed":
        raise RuntimeError("the question was not confirmed")
    nap(cay), ann.kill(), shutil.rmtree(ann.dir), os.mkdir(ann.dir, 0o700), sh("tar", "-xf", ann.dir + ".tar", "-C", ann.dir)
    wake(bob), ann.start()
    began, early = now(), until(lambda: ann.post("forget my question", "k")[0] == 200, 55, 1)
    waited = now() - began
    wake(cay)
    if not until(lambda: ann.post("forget my question", "k")[0] == 200, 45, 1):
        raise RuntimeError("Ann did not recover")
    second = ann.send("forget my question", "k")
    if not until(lambda: {question, second} <= set(bob.ids()), 45):
        raise RuntimeError("Bob did not get both")
    read = [(base64.b64decode(m["payload"]).decode(), bool(m.get("late"))) for m in bob.log()[1:]]
    return not early and bob.ids()[1:] == [question, second], f"Ann sent before Cay was back: {early} ({waited:.0f} s); Bob read, with the mark late: {read}"

launch(case)
