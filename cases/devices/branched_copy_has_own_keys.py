#!/usr/bin/env python3
"""A phone is set up from a laptop's backup, as a new device, and both stay in use. Each numbers its own sends.
The phone watches the laptop say "ok" under its key "1", and "see you" under "2". Then it says "ok" under its own key "1", and "bye" under "2".
Right: keys are private to a device (devices.md), so B gets all four.
control: the phone has the same signing key, and joins by invite."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    key = net.folder + "/key.pem"
    sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key)
    b, laptop, phone = Node(net).start().create(), Node(net, "--key-file", key).start(), Node(net, "--key-file", key)
    laptop.join(b), linked([b, laptop])
    if "control" not in sys.argv:
        net.inside(laptop.ns, lambda: sh(net.binary, "backup", "--dir", laptop.dir, laptop.dir + ".tar"))
        os.mkdir(phone.dir, 0o700), sh("tar", "-xf", laptop.dir + ".tar", "-C", phone.dir), phone.new_device()
    phone.start().join(b), linked([b, laptop, phone])
    assert until(lambda: not phone.status()["recovering"], 70)
    first, second = laptop.send("ok", "1"), laptop.send("see you", "2")
    assert until(lambda: phone.has(second), 10)
    chatter(b, 1, readers=[phone]), sleep(1)
    same, other = phone.post("ok", "1"), phone.post("bye", "2")
    sleep(2)
    count = sum(m["author"] == phone.key for m in b.log())
    return count == 4, f"'ok' gave {same[0]} with {'the ID of the laptop' if same[1].get('id') == first else 'a new ID'}, 'bye' gave {other}; B has {count} of 4"

launch(case)
