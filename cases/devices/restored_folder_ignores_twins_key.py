#!/usr/bin/env python3
"""A person has a laptop and a phone with one key. The phone was once restored from a backup, and later joins a new channel. Each device numbers its own sends.
The laptop says "ok" under its key "1". Later the phone answers a question with "ok" under its key "1".
Right: the answer is a message of its own. With `control` the phone was never restored."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    key = net.folder + "/key.pem"
    sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key)
    laptop, phone = (Node(net, "--key-file", key).start() for _ in range(2))
    if "control" not in sys.argv:
        net.inside(phone.ns, lambda: sh(net.binary, "backup", "--dir", phone.dir, phone.dir + ".tar")), phone.kill()
        shutil.rmtree(phone.dir), os.mkdir(phone.dir, 0o700), sh("tar", "-xf", phone.dir + ".tar", "-C", phone.dir), phone.start()
    b = Node(net).start().create()
    laptop.join(b), phone.join(b), linked([b, laptop, phone])
    first = laptop.send("ok", "1")
    assert until(lambda: b.has(first), 10)
    chatter(b, 1, readers=[phone]), sleep(1)
    second = phone.send("ok", "1")
    state = phone.state(second, 20)
    sleep(2)
    count = sum(m["author"] == phone.key for m in b.log())
    return count == 2, f"the phone's send returned {'the ID of the laptop' if first == second else 'a new ID'}, {state}; B has {count} of 2 messages"

launch(case)
