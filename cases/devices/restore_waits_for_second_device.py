#!/usr/bin/env python3
"""A person has a phone and a tablet with one key (docs/devices.md). The phone is backed up, and then the tablet joins. B is online throughout, and knows the tablet.
The phone sends a message under a key while only the tablet is in reach, which confirms it. The tablet is switched off, and the phone is restored and retries.
Right: the recovery waits for every member that a neighbour names, so there is one message. With `control` the tablet has a key of its own."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    key = net.folder + "/key.pem"
    sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key)
    b, phone = Node(net).start().create(), Node(net, "--key-file", key).start()
    phone.join(b), linked([b, phone]), chatter(phone, 1, readers=[b]), sleep(2)
    net.inside(phone.ns, lambda: sh(net.binary, "backup", "--dir", phone.dir, phone.dir + ".tar"))
    tablet = Node(net, *([] if "control" in sys.argv else ["--key-file", key])).start().join(b)
    linked([b, phone, tablet]), sleep(3), net.isolate("away", b)
    first = phone.send("pay 100", "order-1")
    if phone.state(first, 30) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    tablet.kill(), phone.kill(), net.heal("away")
    shutil.rmtree(phone.dir), os.mkdir(phone.dir, 0o700), sh("tar", "-xf", phone.dir + ".tar", "-C", phone.dir), phone.start()
    retry = lambda: phone.post("pay 100", "order-1")[1].get("id")
    early = until(retry, 55)
    tablet.start()
    if not until(lambda: b.has(first), 60) or not (second := until(retry, 60)) or not until(lambda: b.has(second), 20):
        raise RuntimeError("the messages did not spread")
    return first == second, f"the retry was {'accepted' if early else 'refused'} while the tablet was off; B has the message {len({first, second})} time(s)"

launch(case)
